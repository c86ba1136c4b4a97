# The fault and link scenarios run at production timing, and in virtual time

CI refused two of five submissions in `TestLinks`. Its scenarios ran real processes 5 to 30 times as fast as real time, so a pause of the host
counted up to 30-fold: `channel-rotation` had 0.4 s to spare, which stands for 12 s. [Stages](test-stages.md) had reduced the pauses, and could not remove them.

| Option | Verdict |
| --- | --- |
| Longer deadlines, or a second attempt | No. Both ease the test. |
| Virtual time alone | No. It has no sockets, Pebble, gRPC or cost of CPU. |
| A flag that slows a file down by a factor | No. The 3 s that a fog failure may add is a limit in real time, and would have become 45 s. |
| Production timing with real processes, and the same files in virtual time | Chosen. |

At production timing a cluster needs 0.04 to 0.09 cores (`crash-loop` and `rate-drop` 0.18), so all of them run at once, and the longest one sets the time.

## What replaces each test

| Old test | Real processes | Virtual time (`TestScenarios` in simtest) |
| --- | --- | --- |
| `TestFaults`, 38 files, both schemes | 42 files at production timing, both schemes | Those files, the three of `long/`, and **the 38 old files** (`testdata/accelerated`), with the default scheme |
| `TestLinks`, 9 files | 9 files at production timing | Those files, `long/channel-rotation`, and the old `nat` |
| `TestCheckRejectsAnAlteredRecord`, `TestNoNodeOutlivesTheSimulator`, `TestSeveralHosts`, `TestSimulatedMetersEncrypt...` | Times 15, but with a deadline of 120 s for 135. The hosts still restart 5.7 s before the first close. | |
| `TestSavedFleetIsReused` | Unchanged. At production timing it sent 77,142 bytes for its limit of 64,000, which we did not trace and did not raise. Its deadline leaves over 6 s. | |
| `TestDemo`, `serverdata`, `operationstest` | Unchanged. The demo's timing is the product's, the scan checks no deadline, and the manuals' tests have a stage of their own. | |

The virtual run writes the record of a real run, so [one checker](one-checker.md) and the same `expect` judge both. The old fault files are unchanged there, except that
`fog-*` states the limit that the Go test had. They keep bounding what does not scale with the timing, such as a Raft election within 4.5 s.

## How the files were converted

A program multiplied every duration by the file's factor, and divided the bandwidth by it: 15 for a cutoff of 3 s, 10 for 4.5 s, 5 for 9 or 14 s, and 30 for 1.5 s.
Seeds, sizes, fractions, loss and flood rates are unchanged. These are all the exceptions.

| Files | Exception | Reason |
| --- | --- | --- |
| All with `max_added`, but `nat` | The limit stays 2 or 3 s. | It is stricter, and is the product's target. |
| `nat` | The limit is 10 s, where the factor gives 15. | Its round trips scale. 10 s is that of `scale/cellular.yaml`. |
| `fog-*` | The radio keeps 30 ms, and a fault at the cutoff keeps its distance from it in ms. | The 3 s hold for a fast link, and the fault must still hit the seal, the recovery or the publish. |
| `fog-*-at-cutoff` (3 new files) | The faults of the burst come 2 or 2.3 s before the cutoff, as they did. | In the burst of the scaled file a failover has 34 s before it delays a total, and it had 2.3 s. Both files run. |
| `center-power-cut` | The cut is 3.5 s before the end of the burst, as it was. | The same. |
| Files that named no factor | A kill of up to 1 s, and the 400 ms of a full disk, keep their length. | The restart races a failure detector that does not scale. |
| `crash-loop` | 15 times as many crashes, at the old period. | The same. |
| `privacy-limits` | The deadline is 120 s, where the factor gives 195. | Stricter. |
| Files with a bandwidth | The queue is 1 s. | The default was never scaled, so it stood for 5 to 30 s. |
| `backlog-with-dead-meters`, `clock-minority-ahead` | Shorter intervals, and the outage still covers eight. | They would take 19 and 16 minutes. `long/` has the exact ones. |
| `outage-of-most-meters` | Two files have two of its three outages each, so that both transitions remain. | 22 minutes. `long/` has the exact one. |
| `channel-rotation` | 100 of 2,000 meters rotate, in six intervals of 160 s. | 95 minutes. The idle time per rotating meter is 1.5 s in both. `long/` has the exact one. |
| The last three rows' files with intervals of over 15 minutes in all, and `channel-after-outage` | A real run waits 1 minute for the last acks, and not an interval. | That wait took up to 8 minutes. The virtual run checks the acks of a whole interval. |

**What is weaker.** With real processes, work that does not scale has 15 times as long before it misses a deadline: a diagnosis (`wrong-holders` had 0.6 s to spare), a slow start of Pebble, or a gRPC
reconnection. Outside the files with `max_added`, only the benchmarks would now show such a regression. CI runs `long/` in virtual time only. `-long` runs it with processes, which we have not done.
The [second reading](loosened-tests.md) added `max_added` to seven files and lowered that of `nat`, which the table below does not show.

## Old and new limits

The timing is interval / cutoff / deadline. Every run must also keep the promises, of which freshness uses that deadline.
The memory limit of `overload` stays 16 MiB, with 15 times the junk. `fog-*` still requires that every total is eligible.

| File | Old timing | New timing | Old `expect` | New `expect` |
| --- | --- | --- | --- | --- |
| `links/channel-after-outage` | 24s / 4500ms / 12s | 240s / 45s / 120s | published: 16, on_time_fraction: 1, min_live_included_fraction: 0.995 | same |
| `links/channel-calm` | 26s / 9s / 24s | 130s / 45s / 120s | published: 8, on_time_fraction: 1, min_live_included_fraction: 0.995, max_leader_changes: 0 | same |
| `links/channel-rotation` | 30s / 1500ms / 4s | 160s / 45s / 120s | published: 28, on_time_fraction: 1, min_live_included_fraction: 0.995 | published: 30, on_time_fraction: 1, min_live_included_fraction: 0.995 |
| `links/channel-storm` | 60s / 9s / 24s | 300s / 45s / 120s | published: 8, on_time_fraction: 1, min_live_included_fraction: 0.995 | same |
| `links/collectors` | 40s / 14s / 24s | 200s / 70s / 120s | published: 4, on_time_fraction: 1, min_live_included_fraction: 0.995 | same |
| `links/nat` | 26s / 9s / 24s | 130s / 45s / 120s | published: 8, on_time_fraction: 1, min_live_included_fraction: 0.995, max_added: 3s | published: 8, on_time_fraction: 1, min_live_included_fraction: 0.995, max_added: 10s |
| `links/relays` | 40s / 14s / 24s | 200s / 70s / 120s | published: 4, on_time_fraction: 1, min_live_included_fraction: 0.995 | same |
| `links/short-interval` | 6s | 6s | published: 6, min_live_included_fraction: 1 | same |
| `links/slow-backhaul` | 130s | 130s | published: 3, on_time_fraction: 1, min_live_included_fraction: 0.995, max_added: 10s, max_leader_changes: 0 | same |
| `faults/all-replicas-at-once` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 9 | same |
| `faults/backlog-failover` | 1s / 3s / 5s | 15s / 45s / 75s | published: 75 | same |
| `faults/backlog-with-dead-meters` | 8s / 3s / 8s | 80s / 45s / 120s | published: 18, min_live_included_fraction: 0.995 | same |
| `faults/center-disks` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 12 | same |
| `faults/center-down` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 12 | same |
| `faults/center-leader` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 12 | same |
| `faults/center-power-cut` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 9, max_added: 3s | same |
| `faults/clock-center-ahead` | 13s / 4500ms / 12s | 130s / 45s / 120s | published: 20, on_time_fraction: 1, min_live_included_fraction: 0.995 | same |
| `faults/clock-fog-behind` | 26s / 9s / 24s | 130s / 45s / 120s | published: 6, on_time_fraction: 1, min_live_included_fraction: 0.995, max_added: 2s | same |
| `faults/clock-minority-ahead` | 60s / 3s / 8s | 300s / 45s / 120s | published: 6, on_time_fraction: 1, min_live_included_fraction: 0.995, max_added: 3s | same |
| `faults/corrupt-meters` | 13s / 4500ms / 12s | 130s / 45s / 120s | pending: 0, max_withheld: 2 | same |
| `faults/crash-loop` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 12 | same |
| `faults/disk-full-and-slow` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 15 | same |
| `faults/faulty-meters` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 8, reasons: {undecodable: 1} | same |
| `faults/five-replicas` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 9 | same |
| `faults/flood-all-replicas` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 6, min_included_fraction: 1 | same |
| `faults/fog-disks-at-cutoff` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 12, and in Go: added at most 3 s | published: 12, on_time_fraction: 1, max_added: 3s |
| `faults/fog-disks` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 12, and in Go: added at most 3 s | published: 12, on_time_fraction: 1, max_added: 3s |
| `faults/fog-kill` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 12, and in Go: added at most 3 s | published: 12, on_time_fraction: 1, max_added: 3s |
| `faults/fog-partition-asymmetric-at-cutoff` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 12, and in Go: added at most 3 s | published: 12, on_time_fraction: 1, max_added: 3s |
| `faults/fog-partition-asymmetric` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 12, and in Go: added at most 3 s | published: 12, on_time_fraction: 1, max_added: 3s |
| `faults/fog-partition-at-cutoff` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 12, and in Go: added at most 3 s | published: 12, on_time_fraction: 1, max_added: 3s |
| `faults/fog-partition` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 12, and in Go: added at most 3 s | published: 12, on_time_fraction: 1, max_added: 3s |
| `faults/fog-pause` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 12, and in Go: added at most 3 s | published: 12, on_time_fraction: 1, max_added: 3s |
| `faults/fog-replacement` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 12, and in Go: added at most 3 s | published: 12, on_time_fraction: 1, max_added: 3s |
| `faults/gradual-return` | 16s / 4500ms / 12s | 160s / 45s / 120s | published: 2, published_late: 1, min_included_fraction: 1 | same |
| `faults/key-setup` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 6, min_included_fraction: 1 | same |
| `faults/lossy-radio-and-skew` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 12 | same |
| `faults/majority-down` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 12 | same |
| `faults/meter-failures` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 9, min_included_fraction: 0.97 | same |
| `faults/meter-link-down` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 9 | same |
| `faults/meters-return-late` | 13s / 4500ms / 12s | 130s / 45s / 120s | published: 26, on_time_fraction: 1, min_included_fraction: 1 | same |
| `faults/nat-failover-at-withholding` | 3m / 9s / 24s | 900s / 45s / 120s | published: 0, reasons: {dropout: 1} | same |
| `faults/outage-of-all-meters` | 32s / 3s / 8s | 480s / 45s / 120s | published: 12, published_late: 12, min_included_fraction: 0.995 | published: 8, published_late: 8, min_included_fraction: 0.995 |
| `faults/outage-of-most-meters` | 32s / 3s / 8s | 480s / 45s / 120s | published: 12, published_late: 12, min_included_fraction: 0.995 | published: 8, published_late: 8, min_included_fraction: 0.995 |
| `faults/outage-over-limit` | 34s / 4500ms / 12s | 340s / 45s / 120s | published: 2, published_late: 1, min_included_fraction: 1 | same |
| `faults/overload` | 8s / 3s / 7500ms | 120s / 45s / 112500ms | published: 9, min_included_fraction: 1 | same |
| `faults/power-cut-one-replica-dies` | 13s / 4500ms / 12s | 130s / 45s / 120s | published: 25, on_time_fraction: 1, min_live_included_fraction: 0.995 | same |
| `faults/privacy-limits` | 14s / 3s / 13s | 210s / 45s / 120s | published: 7, withheld: 7 | same |
| `faults/rate-drop` | 15s / 4500ms / 12s | 150s / 45s / 120s | published: 20 | same |
| `faults/roster-changes` | 5s / 3s / 7500ms | 75s / 45s / 112500ms | published: 24, min_included_fraction: 0.98 | same |
| `faults/wrong-holders` | 13s / 4500ms / 12s | 130s / 45s / 120s | published: 18 | same |
| `long/backlog-with-dead-meters` | 8s / 3s / 8s | 120s / 45s / 120s | published: 18, min_live_included_fraction: 0.995 | same |
| `long/channel-rotation` | 30s / 1500ms / 4s | 900s / 45s / 120s | published: 28, on_time_fraction: 1, min_live_included_fraction: 0.995 | same |
| `long/clock-minority-ahead` | 60s / 3s / 8s | 900s / 45s / 120s | published: 6, on_time_fraction: 1, min_live_included_fraction: 0.995, max_added: 3s | same |
| `long/outage-of-most-meters` | 32s / 3s / 8s | 480s / 45s / 120s | published: 12, published_late: 12, min_included_fraction: 0.995 | same |

## Results

| Run | Result |
| --- | --- |
| Every real scenario once with each of its schemes, about 55 at a time on 8 cores, beside builds, the race detector and simulations. The load average of the machine's 32 cores was 45 to 98. | All passed. `fog-*` added at most 2.2 s for its limit of 3 s, as in virtual time. |
| The demo, six link files and five fault files, all at once on 2 cores | All passed. The longest, `channel-rotation`, took 17.1 minutes. |
| The 42 fault files and the 39 accelerated ones in virtual time, 6 more seeds | No failure in 486 runs |
| The 9 link files in virtual time, 8 seeds | No failure in 72 runs |
| `TestScenarios` | 260 core-seconds |

The new files have already caught a regression of the simulated meters, which dropped sync replies with capabilities. `key-setup` failed in 10 of 12 runs with it, and in none of 12 after its fix.

## What went wrong on the way

- **Virtual runs missed the first deadline on every slow link**, in 15 of 16 runs of `rate-drop`. We first suspected the queue, but 10 s was worse than 1 s. The meters had idled for ten minutes after key setup,
  so all of them synced at their first reading. A real run stands in for the earlier contact; the virtual one now has one earlier interval.
- **The first short `channel-rotation`** rotated 500 meters in intervals of 130 s, and failed in both simulators. Key setup keeps to the idle time, of which that left 7 s. It was replaced before the first merge.
- **The old `relays` fails in virtual time**, for 11 of 17 seeds, by up to 16 s of its 24. At production timing it passes all 17, as does `collectors`, and the old file passed with real processes. We did not find what differs at five times the speed.
  The old link files are therefore not in `testdata/accelerated`, but for `nat`. Their links scale exactly, so the new files are the same cases.
- **`relays` and `collectors` publish up to 112 and 115 s after the close**, because the fog waits for missing meters as long as it can. A pause of over 5 s would still fail them.
