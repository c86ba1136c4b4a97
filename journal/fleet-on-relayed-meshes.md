# The fleet on relayed meshes

Protocol version 3 had run neither at full size nor through a real loss of power. The targets were 99% of the totals of
`full-fleet-multihop` on time with 99.5% of their live meters, and a regional storm that loses no total and makes no other late.

## Sizing

We ran 40,000 meters on one machine first. A meter cost the simulator 3.3 ms in key setup, 61% of it key agreement, 14 KB of memory and 15 µs per second in the burst.
That predicted 60 s of key setup on 128 cores, so we changed nothing. It took 122 s: the center's four nodes were at 90% of their eight cores
for the first half minute, and the slowest host had a long tail. We did not profile either.

## The interval after a regional storm

The same slice failed the regional storm. All 24 withheld totals were published, but the older ones only 220 to 280 s after the return. Of the region's 8 next
totals, 4 were late and 3 were sealed with 451 or 452 of 500 live meters. The radio case `relays-regional` reproduced that in simulated time.

Our first guess was the backlog of the 300 returning meters. It was the 700 that had never been dark:

1. Requests to the dark meters filled the window for as long as the storm lasted. They block a hop for 20 attempts each, so echoes were lost too. That looks like
   an outage, after which every meter is asked again at the highest priority.
2. So the `pending` acks of the withheld totals were never sent. A relayed meter hears nothing else from the fog.
3. Each live meter retried unasked, 3 per second in all, and after two intervals its roster confirmation lapsed. It then had no report to hand over, and sent sync requests.
4. With the heads' notices, that was 10 routed datagrams per second, at which 90% of the frames collided for 100 s.

| Change | Totals passing in the interval after the storm |
| --- | --- |
| None | 8 of 36; 9 of 48 on other seeds |
| Meters with four misses are asked after the acks | 6 of 32: the false outages reset the count |
| The same, and relays send overdue retries only after the deadline | 8 of 32 |
| The same, and confirmations too | 19 of 32 |
| Every unheard meter of a withheld total is asked after the acks, and meters are unchanged | 46 of 48 |
| That with only the retries deferred, or only the confirmations | 57 of 60; 55 of 60 |
| **That with both deferred** | 48 of 48; 80 of 80 on other seeds |

This had a cost that no case showed, and the fault run below did: meters that return just after the deadline were not asked until 800 acks had gone out, so
their totals came after a median of 110 s, not 25. One request in every two timeouts now precedes the acks, which gives 25 s again. One in four did as well.

## A parent that dies after its ack

On real machines, 3% of the meters going dark after their report made 2 of 36 totals late, at 126 and 154 s. A relay's children had its acks and sent nothing more, and
the network stack repairs an unused route only after 44 to 423 s. A child now sends an empty handoff some time after each ack. With 8% dark after their report:

| Delay of the empty handoff | Until, after the close | Totals passing |
| --- | --- | --- |
| None | | 38 of 48; 30 of 40 on other seeds |
| 20 to 40 s | 70 s | 40 of 48 |
| 12 to 24 s | 70 s | 46 of 48 |
| **8 to 16 s** | 55 s | 48 of 48; 39 of 40 |

`relays`, `relays-50`, `relays-150` and `relays-300` passed every total with and without it. If the leader fails too (`relays-dark-after-report`), it raises 32 of 48 only to 40.
The form that was kept goes on until the cutoff: see [relays](relays.md).

## The whole fleet

`full-fleet-regional-storm` ran on 70 machines, with the first form of the fix above, before `21c81b5`. It had no violation.

| Interval | Within 120 s | And with 99.5% of the live meters | From the close, p50 / p99 / max (s) |
| --- | --- | --- | --- |
| 0, calm | 4,800 of 4,800 | 4,800 | 57 / 66 / 78 |
| 1, the storm and the crashes | 4,800 of 4,800 | 4,782 | 102 / 109 / 113 |
| 2 to 4, outside the region | 12,960 of 12,960 | 12,960 | At most 72 / 95 / 104 |
| 5, after the return | 4,800 of 4,800 | 4,800 | 72 / 95 / 110 |

The region's 1,440 totals were published within 101 s of the return, each with all 500 meters. Two things are unexplained or open:

- Calm intervals after the storm were slower than the first, by 15 s at the median and 29 s at the 99th percentile, in every region. We did not find out why.
- 75,347 of the 192,000 readings that the 8% storm had kept out of their totals still had no final ack 24 minutes after their meters' return. From the code, each later ack postpones the retry
  that would fetch it, and the deferral above makes that worse: on the slice, without it, 238 of 3,200 had none. Every included reading had its ack.

`full-fleet-multihop` at `3684dc9` passed 9,600 of 9,600, and left out one live meter. Its storm interval took 109 / 113 / 119 s, so the 18 short totals were gone, and so was
most of the margin: the slowest total had 1.4 s. Fog CPU was 896 µs per report, against 320 for the release's single channel. We did not profile it at this size. On the slice the
largest parts were the scheduler's wake-ups and system calls.

## Real faults

Two deployments of 12,000 meters shared 12 one-core machines, as in fleet-on-real-links.md. In each interval, a fifth of the meters of half the neighborhoods were dark until 130 s, so that
every kind of fault met both a collection and a late total's recovery.

The first run, at `6bbf190`, published 384 of 384 totals without a wrong, changed or lost one, and had the two late totals above. We lost its record before we had checked it
against the list of faults, so that is the meter host's own verdict. The second had no violation in either checker, and all 85,163 reports with a receipt by the cutoff were included.
On the mesh it showed the slow recovery above, of up to 316 s, and one total with only 450 of its 500 meters, after a power cut of both tiers with 3% of the meters dark after their report.
Behind the NAT, a late total took 2 to 2.5 minutes after the return, with or without a fault: most meters came only with their next reading.

A third run at `3684dc9` repeated only the power cuts of both tiers, and never replaced the two destroyed machines. All 144 totals were published with at least 499 meters, without a violation.
The mesh's late totals took 28 s without a fault and 57 s with one. Those behind the NAT still took up to 140 s.
