# The tail of a storm on relayed meshes

## Problem

[At full size](where-the-time-goes.md#10-million-meters-after-the-changes) the storm's 99th percentile was 77 s on border routers of 1,000 meters, and 83 s on those of 533. The target is 75 s.
That run also left out 24 live meters, and postponed one total to 228 s.

The radio case `relays-fleet` is its most common mesh in virtual time, with the two waves and no failure of a fog node. It gave 77 s at `0d7458c5`, and so did the mesh of 533. The other sizes below are temporary variants of that case.
A seed has four totals on two border routers, so the 99th percentile of 100 seeds is one or two seeds, and differences under 4 s are noise.

## Cause

The border router only seemed idle. Between 15 and 30% of these meters are its children, and it repeats a frame to a dark child 20 times. That takes about 0.7 s, in which it receives little.
So the smaller the mesh, the more each request of the seal's sample costs.

1. The sample and the polls of dark heads filled the border router's queue. Echoes came back after 2 s, and the link counted as down.
2. The end of that outage discarded every timeout, so each dark head was alive again.
3. Each got a poll for four bundles, whose timeout reserved the link for three more: 4 s for each head, without a frame on the air.
4. The head's failure now dated from that poll, so the wait of 16 s for its children began again.

## What each change gains

The seal needs the same evidence as before. The rows add up, on tuning seeds: 100 for each cell, or 80 in the third row at 1,000 meters. Times are the 99th percentile and the last total, in seconds.

| Change | 533 meters | 1,000 meters |
| --- | --- | --- |
| None, seeds from 1000 | 77, 78 | 77, 85 |
| A head's timeouts survive an outage if another meter's answer has followed them | 71, 76 | |
| The sample has at most about four requests per second, and a poll without any answer reserves the link for 1.6 s | 63, 69 | 60, 66 |
| The same with 2 s, on seeds from 7000 and 5000 | 68, 79 | 70, 80 |
| Drained heads are polled less often while the sample is incomplete | 67, 77 | |
| A poll of a dark head takes three turns of the sample | 66, 71 | 72, 76 |
| Lost heads wait for the sample, and an outage keeps a dark head's own misses | 61, 62 | 63, 65 |

The fifth and sixth rows gained nothing beyond the noise before the seventh: the repeated polls of three or four lost heads took every turn of the sample.
Without the shorter reservation, the sixth row has 84 and 93 s at 1,000 meters.

| 100 fresh seeds from 20000 | Before: 50%, 90%, 99%, last (s) | After | Live meters omitted |
| --- | --- | --- | --- |
| 533 meters | 49.1, 57.0, 74.9, 82.9 | 48.8, 52.8, 62.5, 69.3 | 0, 0 |
| 1,000 meters | 50.3, 57.8, 75.2, 88.6 | 50.1, 56.3, 64.4, 69.4 | 0, 0 |

| 32 seeds from 9000, with a leader failure | Before: 50%, 95% (s), omitted | After |
| --- | --- | --- |
| `relays-area` | 49, 86, 0 | 49, 58, 0 |
| `relays-waves` | 53, 75, 0 | 53, 65, 0 |
| `relays-dark-after-report` | 42, 52, 1 | 42, 49, the same 1 |
| `relays-50` | 62, 79, 0 | 60, 75, 0 |
| `relays-mixed` | 93, 108, 0 | 91, 107, 0 |
| `relays-150 -meters 4000`, 28 seeds from 30000 | 85, 101, 0 | 88, 103, 0 |

An intermediate version omitted one meter in 160 seeds of `relays-mixed`, where `0d7458c5` omitted none. That meter does not relay, and its answer to the final round took 1.4 s with a timeout of 0.35 s, which the heads' single hops had set.
That weakness is older than these changes, and remains.

Of 2,933 plans of `TestSeeds -link relays` among 21,000 from 61000000, three were late before, and none omitted a meter. The same three are late now, and two more fail, also without an omission.
In 61002664 a key setup fills 50 kbit/s. In 61002170 every fog node loses its disk, and a meter's polls then fetch one old ack in each interval. Both pass with the first three rows, and we did not find which later commit moves them.

## The omitted meters

A member with a backlog leaves a full head, and becomes one. It skipped the entries that the other had taken. A full head has 280 unfetched entries, so if it then went dark, no head held those reports.
With the largest head of 3,000 meters dark from 24 s, one seed in 40 lost about 90 reports that way. The sample found them, and single requests took until 109 s. With 20 among 120 missing meters, the sample misses them in 5% of the cases, or more if their routes are broken.
That fits the three short totals at full size, but their record cannot confirm it.

Such a member now delivers its whole log. None of those 40 seeds then has a report after 77 s. The duplicates are the cost, mostly in a link's first interval, because a large member stays a head afterwards.

| Median (s) | Before | Whole log | The skipped entries as names |
| --- | --- | --- | --- |
| 4,000 meters, first interval | 73 | 81 | |
| 3,000 meters with reactive energy, first interval, 4 seeds | 91 | 101 | 92 |
| 4,000 meters with reactive energy, first interval, 4 to 8 seeds | 119 | 209 | 124 |

Names cost almost nothing, and show that those meters are alive. But each then needs a request of its own, over a route that the dark head has probably broken, and four misses leave it out. Inclusion outranks time, so we kept the whole log.
The next step is names, with a second fetch of the entries that are still missing once the other head has fallen silent.

One of 72 totals at 4,000 meters still omitted a meter, with both waves and a leader that lost its meters at 59 s. It was sealed at the last seal time. We did not run that variant before the changes.

## The postponed total

We did not reproduce it, in 200 seeds of the fleet's meshes or in 32 of `relays-dark-heads`, which darkens a third of the heads. The loop above explains it, by reading: repeated until the last seal time, it leaves the sample incomplete,
and a total with eight unasked meters counts as overloaded. The other totals of that mesh were sealed at just that time, so its link had stalled. In `relays-dark-heads` the last total took 106 s, and takes 91.

We also found a livelock. Through another gateway, which a false outage selects, a forwarded share request was never confirmed, because its time includes the detour. No response became overdue, and the polls for dark holders filled the link.

## A blackout

[That scenario](runs-of-fresh-seeds.md#a-blackout-from-which-a-large-mesh-does-not-recover-in-time) is now `testdata/relay-blackout.yaml` of simtest. Asking 4,000 meters for an empty interval takes 400 s, and all acks waited behind those requests.
After two intervals without an ack a meter stops encrypting, and syncs. Those syncs collapsed the mesh in every idle period.

Bundles of acks need about 12 s in all, and now precede the backlog. The slowest total after that blackout takes 92 s. After one of 850 s, three of the first eight totals were late, by up to 138 s, and all later ones on time.
With intervals below the deadline (`relays-keep-backlog`), 5 of 8 seeds had kept an unpublished total. Now none of 12 does, and two have one late total.

## What failed

| Attempt | Result |
| --- | --- |
| A reservation of 45 lowest round trips | In a link's first interval that round trip is from the key setup. Two long answers collided, members left their heads, and a calm total took 59 s. The bound is now at least 2 s. |
| The next poll before the last bundle has arrived, at 3,000 meters, 16 seeds | The calm median rose from 53.8 to 55.9 s, and the storm's from 64.9 to 69.8 s. |
| Shares from the large heads first, and fewer early polls for them, 12 seeds | 3.7 to 4.2 s, against 3.9 s |
| Lost heads are polled after 6 s, not 2 | 67 s at 1,000 meters, but 69 s at 533 |

## What stands in the way

| Gap | The measurement | What would close it |
| --- | --- | --- |
| Shares take 4 s | A border router has about 17 heads, and each needs two polls. The round down took 1.9 s and the round up 2.3 s. An empty poll takes 45 ms, and no frame starts in 255 ms of every second, so 34 polls need 2 s before their 1.5 s of payload. | Fewer heads, or holders that are children of the border router |
| 3,000 and 4,000 meters | The model loses up to 35% of the full bundles at the rim. With the dwell interval, that makes a bundle take about 0.1 s, for 46 ms of airtime. The border router is receiving those corrupt frames, so an overlapping poll only collides. | Fewer bytes |
| Each dark head costs 4 to 5 s | It takes three timeouts, and 0.7 s of the border router for each. The slowest seeds have three to six dark heads. | A link-layer error from the border router |
| Reactive energy at 4,000 meters got worse | Of 64 storm totals 8 passed, and 2 do. Their median rose from 153 to 195 s, and 19 were unpublished after 300 s. In four seeds the shorter reservation accounts for 167 against 201 s. Over four intervals every total was published, within 285 s. At 3,000 meters all pass. | A reservation that grows with the head's backlog, and names as above |
| A first interval on 50 kbit/s | Its 95th percentile rose from 89 to 99 s in 96 seeds, by the shorter reservation. None was late. | The same reservation |
