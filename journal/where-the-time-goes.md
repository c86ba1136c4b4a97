# Where the time goes at full size

## The question for many machines

One machine of 32 cores can simulate about half a million meters on multi-hop meshes in real time, and `centerbench` drives the center
with stand-ins for fog nodes. Neither can say this: with 10 million meters, 5,000 real fog nodes and a center on three sites,
is a total's time still set by the radio, or does the center, which every total needs twice just after the cutoff, make the long tail?
And does the loss of a site, with 5% of the fog nodes, change that? We first run a quarter of that size, to find what breaks cheaply.

## Method

A fog leader logs when each phase of a total ended, and how long the total waited for each `total.Reason`. Each simulator host samples its
kernel's counters once a second. `fogsum sim phases` joins both with the clients' reads. The phases are those of totals, because a machine
runs about 150 fog nodes here, and each of those leads four totals.

The machines have 8 virtual cores each. Their speeds differ by up to a factor of 2, their traffic passes tunnels that use those cores,
and the hypervisor took up to 20% of one machine's time. Radios are [simulated](../docs/simulator.md#multi-hop-meshes). Each figure is from one run.

**The limit.** The last reading exists 31 s after the close: a burst of 30 s, and 1 s of clock skew. It needs about 0.3 s to reach the fog.
The freeze and the publication each take a round trip to the center and one between its sites, so 0.16 s together. The 88 to 96 share exchanges of a border router take
1.5 s of its airtime in bundles. That makes **33 s**. A total that lacks a meter must not be sealed before the cutoff of 45 s, so a storm's limit is **46.7 s**.
The reports of 1,000 meters need 7 s of airtime, and those of 4,000 need 29 s, so both fit into the burst. At 15 µs a report, the fog's CPU limit is under a second.

## 2.4 million meters, before the changes

`full-fleet-uneven` at `7558e864`, on 6 machines for the center, 8 for 1,200 fog nodes and 18 for the meters. Center nodes 0 and 3 were killed, and the leader was not among them.
All 9,600 totals were published, without a violation.

| Seconds from the close | Calm: 50% | 90% | 99% | Last | Storm: 50% | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The leader has the last report | 33.5 | 36.6 | 51.7 | 67.1 | 38.2 | 45.4 | 66.2 | 106.0 |
| Sealed | 33.5 | 36.6 | 51.7 | 67.1 | 47.5 | 60.3 | 90.9 | 120.0 |
| The center has frozen the set | 33.7 | 36.8 | 51.8 | 67.2 | 47.6 | 60.4 | 91.1 | 120.0 |
| The holders' shares are in | 38.0 | 41.8 | 57.1 | 72.7 | 51.8 | 65.1 | 96.8 | 135.8 |
| **A client has read it** | **38.1** | **42.0** | **57.2** | **72.8** | **51.9** | **65.2** | **96.9** | **136.0** |
| Times the limit | 1.2 | 1.3 | 1.7 | 2.2 | 1.1 | 1.4 | 2.1 | 2.9 |

The long tail is 31 s when calm, and 71 s in the storm.

| Until 90% were read: calm, storm | Computing | In the kernel, which includes sending | Idle | A thread awaits a disk | Mbit/s sent by each |
| --- | --- | --- | --- | --- | --- |
| Center machines | 4%, 2% | 6%, 5% | 91%, 94% | 0.8%, 0.4% | 24, 4 |
| Fog machines | 17%, 8% | 10%, 9% | 73%, 83% | 1.1%, 0.5% | 10, 7 |
| Meter machines | 44%, 34% | 5%, 4% | 51%, 62% | 0%, 0% | 5, 3 |

A border router's radio carried a frame for 22% and 18% of that time. Idle includes what the hypervisor took, which this run did not yet sample.

| Mean seconds that a total waited for | Calm: fastest 90% | Slowest 1% | Storm: fastest 90% | Slowest 10% | Slowest 1% |
| --- | --- | --- | --- | --- | --- |
| Its last leader to take over | 0 | 0 | 1.2 | 7.5 | 48.6 |
| Readings, until the privacy floor is met | 31.1 | 54.6 | 32.7 | 37.3 | 26.7 |
| The cutoff, and delayed reports | 2.3 | 4.6 | 13.2 | 18.1 | 15.0 |
| Retries of meters that cannot be asked, and timeouts | 0 | 0 | 1.3 | 8.7 | 11.6 |
| Shares | 4.1 | 5.5 | 4.0 | 5.2 | 6.9 |
| The center | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 |
| *Meters in its mesh* | 1,800 | 6,571 | 1,912 | 2,794 | 3,393 |
| *Share with a failed replica* | 0% | 0% | 13% | 21% | 63% |

**Why the last were last.** When calm, they had more work: 3,000 or 4,000 meters on a border router. In the storm, the last 1% mostly had a fault: with two of three replicas down,
the survivor did not finish the total, and a restarted node began again at 76 or 106 s. Most of the last 10% had no fault. They waited up to 33 s for "retries" after their last report had arrived.

**What followed.** Every machine mostly waited, so the work went into coordination, and none into CPU: the wait for retries, the 4 s of shares, and who leads when two replicas are down.

**A pass rate needs its definition.** Only 4,138 storm totals had 99.5% of the readings that existed by the cutoff. That count includes meters that went dark at 8 or 24 s, after their reading and before
it had left them or their relay, which the radio cases do not count as live. This record could not tell those from meters that the system left out, so a reading now has `dark_ms`, and `sim phases` prints both counts.

## 10 million meters: two failures before the first interval

`target-fleet` needs 110 machines: 6, 28 and 76.

1. **Enrollment starved.** The center applies a change only if no other was applied since it was submitted. With 76 simulator hosts as operators, each staged a megabyte in the log, lost that race and
   repeated it. After 95 s the center had 3.7 GB on disk, and then a host timed out. A utility has one or two operators, so the hosts now take turns, and the rosters take 150 s.
2. **The center collapsed under the first key setup** (`d384e35c`). About 65,000 meters a second finished it, and each cost the center two operations. The Raft leader dropped 147,000 proposals, fog nodes timed out and
   tried the next node, and four minutes after the last meter only 8,500 of 20,000 replica groups were complete. A quarter of that rate had passed, and `centerbench` had never uploaded keys.
   [center-overload](center-overload.md) has the cause and the fix.

## 10 million meters, after the changes

`target-fleet` at `8cec2f31`, which has that fix, leadership by fitness, parents by multicast and the center's faster burst. The key setup took 171 s, without a collapse, but with one election and 582 dropped proposals.
In the storm the leader's site was killed at 44 s, and a new leader was elected 0.6 s later. All 40,000 totals were published and exact. One was late, which is the run's only violation.

| Seconds from the close | Calm: 50% | 90% | 99% | Last | Storm: 50% | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The leader has the last report | 33.4 | 35.8 | 51.6 | 72.8 | 38.7 | 45.0 | 58.8 | 82.9 |
| Sealed | 33.4 | 35.8 | 51.6 | 72.8 | 47.0 | 56.8 | 78.8 | 219.9 |
| The center has frozen the set | 33.6 | 35.9 | 51.7 | 72.9 | 47.2 | 56.9 | 78.8 | 220.0 |
| The holders' shares are in | 38.1 | 41.6 | 56.8 | 79.6 | 52.0 | 61.8 | 84.0 | 228.2 |
| **A client has read it** | **39.6** | **41.9** | **56.9** | **79.7** | **54.0** | **62.0** | **84.1** | **228.3** |
| Times the limit | 1.2 | 1.3 | 1.7 | 2.4 | 1.2 | 1.3 | 1.8 | 4.9 |

The long tail is 38 s when calm. In the storm it is 166 s, or 57 s without that one total.

| Until 90% were read: calm, storm | Computing | In the kernel | Taken by the hypervisor | Idle | A thread awaits a disk | Mbit/s sent by each |
| --- | --- | --- | --- | --- | --- | --- |
| Center machines | 11%, 9% | 8%, 6% | 12%, 7% | 68%, 79% | 0.9%, 0.5% | 89, 38 |
| Fog machines | 19%, 10% | 11%, 11% | 16%, 17% | 54%, 62% | 1.3%, 1.0% | 10, 8 |
| Meter machines | 39%, 32% | 5%, 5% | 12%, 12% | 44%, 52% | 0%, 0% | 13, 8 |

The storm's center row includes the two idle machines of the lost site. A center machine's busiest second used 87% of its cores. A border router's radio carried a frame for 21% and 19% of the time.
The simulator handed a meter its reading up to 4.5 s late.

| Mean seconds that a total waited for | Calm: fastest 90% | Slowest 1% | Storm: fastest 90% | Slowest 10% | Slowest 1% |
| --- | --- | --- | --- | --- | --- |
| Its last leader to take over | 0.1 | 0 | 1.5 | 3.1 | 1.7 |
| Readings, until the privacy floor is met | 31.0 | 53.6 | 32.4 | 38.4 | 49.8 |
| The cutoff, and delayed reports | 2.4 | 4.9 | 12.6 | 17.5 | 20.6 |
| Retries of meters that cannot be asked, and timeouts | 0 | 0 | 1.0 | 6.9 | 14.5 |
| Shares | 4.4 | 5.5 | 4.3 | 5.0 | 5.5 |
| The center | 0.5 | 0.3 | 1.3 | 0.4 | 0.3 |
| *Meters in its mesh* | 1,795 | 6,995 | 1,906 | 2,847 | 4,338 |
| *Share with a failed replica* | 0% | 0% | 14% | 14% | 12% |

| Meters on a border router | Totals | Calm, p50 / p99 (s) | Storm, p50 / p99 (s) |
| --- | --- | --- | --- |
| 533 | 4,500 | 37.8 / 42.6 | 53.2 / 82.9 |
| 1,000 | 14,000 | 39.9 / 44.1 | 53.8 / 77.3 |
| 2,000 | 1,000 | 43.8 / 53.1 | 56.1 / 75.3 |
| 3,000 | 400 | 53.8 / 66.6 | 66.0 / 97.6 |
| 4,000 | 100 | 67.9 / 78.9 | 87.4 / 107.1 |

**The answer.** The radio still sets the time. The center took 1.1 s of a storm total at the median and 4.5 s at most, with its leader's site lost at the cutoff.

**Why the last were last.** Faults no longer explain them: a failed replica is as common among the slowest 1% as among all, where it was five times as common. They had more work, or waited for meters that were dark.
The late total, of neighborhood 11009, had no fault and every live report at 46 s. It waited for "retries" until the last seal time, and was then postponed, while other totals of its mesh were sealed at that time.
Its link counted as overloaded or just resumed, which are the only two causes of a postponement. We did not find out why.

**Inclusion.** 24 of 19.6 million readings were left out although their meters stayed up. That made three storm totals short, all on border routers of 3,000 meters, so 19,996 of 20,000 passed.
If a meter that went dark after its reading counts as live, as in the record's `live_included_fraction`, 17,332 passed.

## What stands in the way

| Gap | Size | The measurement | What would close it |
| --- | --- | --- | --- |
| The cutoff | 6 s of a median storm total | The last report is in at 38.7 s, and a seal may not precede 45 s | Nothing: a shorter cutoff would leave out meters that are merely late |
| Shares | 4.3 s, for 1.5 s of airtime | The same in both runs, calm or not | Not found yet ([parent-queries](parent-queries.md)) |
| Evidence that a meter is dark | 20 s at the 99th percentile | From the last report to the seal, while the border router is idle four fifths of the time | A head that says sooner that a subtree is gone. A timeout cannot tell a dark meter from one without a route, and a short total is final. |
| 3,000 and 4,000 meters | 21 and 35 s above the limit when calm | They wait for reports, because heads are polled one after another | Overlapping polls without collisions at the border router |
| Reads | 1.2 s and 1.0 s at the median | From the leader's knowledge to a client's read. It was 0.0 s with 18 clients, and here 76 follow every node's whole feed. | Closed since: each row was [encoded once for each follower](feed-followers.md) |

One cluster of 256 cores and three of 880 took 605 core-hours. The two failed starts took 265 of them. A rehearsal of 76 simulator hosts on one machine would have found the first.
