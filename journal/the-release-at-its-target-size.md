# The release at its target size

## What one machine has shown

- The target's meshes, in virtual time and as real processes, through the storm and through [an outage of the center](backlog-on-a-relayed-mesh.md).
- The center with stand-ins for 12,000 fog nodes, in bursts, with a killed leader and with a backlog (`centerbench`).
- The faults of `target-fleet` on 11 simulator hosts of one machine, with 4,500 meters. That rehearsal had no violation.

## The questions for many machines

1. The [first run](where-the-time-goes.md) of 10 million meters missed the p99 of 75 s by 2 s, and preceded the last changes of the collection and the center. Does the release meet it?
   A p99 and a pass rate of 99.9% need thousands of meshes, and real fog nodes that share a real center.
2. What happens when 5,000 real fog nodes reconnect at once to a center that has restarted, each with overdue totals? The stand-ins reconnect differently, and the
   last such difference hid a collapse.

The smallest cluster that has run this size has 110 machines of 8 cores. It costs 15 core-hours a minute, so the outage covers one close, and no current total follows it.

## The run

`target-fleet` at `9f88363b`, once, with the [method and limits](where-the-time-goes.md#method) of the first run. It took 382 core-hours. The key setup took 130 s.
Of 60,000 totals, 59,976 were published, and each was exact. The other 24 were still unpublished when the run ended, and are its only violations.

| Seconds from the close | Calm: 50% | 90% | 99% | Last | Storm: 50% | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The leader has the last report | 33.3 | 35.7 | 52.1 | 77.6 | 38.2 | 43.7 | 57.8 | 94.0 |
| Sealed | 33.3 | 35.7 | 52.2 | 77.6 | 46.8 | 54.1 | 67.8 | 112.6 |
| The center has frozen the set | 33.4 | 35.8 | 52.3 | 77.7 | 46.9 | 54.3 | 67.8 | 112.7 |
| The holders' shares are in | 37.9 | 41.6 | 57.6 | 82.4 | 51.8 | 59.1 | 72.8 | 118.5 |
| **A client has read it** | **38.2** | **41.8** | **57.7** | **82.5** | **53.0** | **59.2** | **72.9** | **118.5** |
| In the first run | 39.6 | 41.9 | 56.9 | 79.7 | 54.0 | 62.0 | 84.1 | 228.3 |
| Times the limit of 33 or 46.7 s | 1.2 | 1.3 | 1.7 | 2.5 | 1.1 | 1.3 | 1.6 | 2.5 |

The long tail is 41 s when calm, and 59 s in the storm.

| Meters on a border router | Totals | Calm, p50 / p99 (s) | Storm, p50 / p99 (s) | Storm p99 in the first run |
| --- | --- | --- | --- | --- |
| 533 | 4,500 | 37.2 / 43.9 | 51.7 / 62.9 | 82.9 |
| 1,000 | 14,000 | 38.2 / 43.8 | 53.1 / **66.1** | 77.3 |
| 2,000 | 1,000 | 43.0 / 54.6 | 55.7 / 70.3 | 75.3 |
| 3,000 | 400 | 54.6 / 69.8 | 66.2 / 90.2 | 97.6 |
| 4,000 | 100 | 74.1 / 82.5 | 83.4 / 113.5 | 107.1 |

| Until 90% were read: calm, storm | Computing | In the kernel | Taken by the hypervisor | Idle | A thread awaits a disk | Mbit/s sent by each |
| --- | --- | --- | --- | --- | --- | --- |
| Center machines | 7%, 5% | 8%, 6% | 9%, 7% | 76%, 82% | 0.8%, 0.5% | 55, 43 |
| Fog machines | 20%, 11% | 12%, 11% | 15%, 20% | 54%, 58% | 1.1%, 1.4% | 10, 8 |
| Meter machines | 39%, 32% | 5%, 5% | 11%, 13% | 45%, 50% | 0%, 0% | 18, 9 |

| Mean seconds that a total waited for | Calm: fastest 90% | Slowest 1% | Storm: fastest 90% | Slowest 10% | Slowest 1% |
| --- | --- | --- | --- | --- | --- |
| Its last leader to take over | 0.1 | 0.8 | 1.7 | 4.8 | 4.8 |
| Readings, until the privacy floor is met | 30.9 | 55.4 | 32.0 | 37.3 | 53.0 |
| The cutoff, and delayed reports | 2.3 | 5.6 | 12.7 | 12.9 | 16.8 |
| Retries and timeouts | 0 | 0 | 1.0 | 4.2 | 2.0 |
| Shares | 4.3 | 5.2 | 4.2 | 5.2 | 5.2 |
| The center | 0.4 | 0.3 | 1.2 | 0.4 | 0.3 |
| *Meters in its mesh* | 1,817 | 6,995 | 1,870 | 3,171 | 6,246 |
| *Share with a failed replica* | 0% | 0% | 14% | 18% | 18% |

**The first answer is yes.** The p99 on border routers of 1,000 meters is 66 s, and [virtual time](storm-tail.md) had predicted 64. No storm total was late. The last ones now simply had more work:
the slowest 1% waited 14.5 s for retries and timeouts in the first run, and 2 s in this one.

**Inclusion.** The storm left out 23 of 9.6 million readings of meters that stayed up, against 24 in the first run, so the fix for those has not been shown to help. One total lacked 2 of its 336, so 19,999 of 20,000 passed.
If a meter that went dark after its reading counts as live, 17,335 did.

## The outage of the center

All six nodes were killed for 240 s, and started when the third interval's deadline passed. Times count from that start, so they include the nodes' recovery. Eight times real time would be 30 s.

| Of the backlog's 20,000 totals | 50% | 90% | 99% |
| --- | --- | --- | --- |
| The center has frozen the set | 10.5 s | 13.3 s | 21.3 s |
| A client has read it | 19.7 s | 26.4 s | 39.3 s |

**The second answer is that the center copes.** Its machines were 58% idle, and 96.9% of the totals were read within 30 s. The slowest had not been sealed by then, and that was the fault of the storm.

## What the run found: the interval after a storm

The 24 unpublished totals were on border routers of 4,000 meters, and two on one of 3,000. Every earlier measurement had ended with the storm's own interval, and this was the first that went on while its meters stayed dark.
In virtual time such a mesh collapses in the next burst, with or without an outage of the center, and at `0d7458c5` too. Late totals then make the meters retry unasked, so one seed published none of its last three intervals.

A child of a dark meter hands its reports to an alternate parent, and sends one routed probe so that its network stack repairs the route. It then kept that alternate for up to 16 intervals, and sent the probe in each.
In the storm those probes end at the dark parent. Afterwards they reach the border router, at 8 a second, which is its capacity. A meter now returns to the stack's parent at the next interval if that has changed.

| Slowest total of the two intervals after the storm | Before | After |
| --- | --- | --- |
| 3,000 meters, 6 seeds | Late in 4 seeds, and unpublished at the end in 2 | 97 to 109 s |
| 4,000 meters, 2 seeds | 199 s, and unpublished | 143 and 144 s |
| 4,000 meters with the outage, 3 seeds | 165 s, 168 s, and unpublished | 134 to 137 s, of which 120 s are the outage |

Three further intervals of 4,000 meters took 105 to 116 s in two seeds. The change has not run at full size, because the budget was spent.

## What stands in the way

| Gap | The measurement | What would close it |
| --- | --- | --- |
| Meters that stay dark | Each that the last total lacks needs its own request, at about 6 a second. With 312 of them a total is sealed 30 to 80 s after its last report. | A roster's confirmation through the tree, so that such a meter could report unasked |
| Shares | 4.3 s, for [34 polls](storm-tail.md#what-stands-in-the-way) | Fewer heads |
| 3,000 and 4,000 meters | 22 and 41 s above the limit when calm, at about 80 reports a second | Fewer bytes. [Sums at relays](summed-ciphertexts.md) would gain 40 s, and cannot be checked. |
| The cutoff | 7 s of a median storm total | Nothing that keeps the late meters |
| A long outage | [4 to 7 times real time](backlog-on-a-relayed-mesh.md) | Old reports and shares in bundles |
