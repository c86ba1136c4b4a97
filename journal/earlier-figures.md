# Figures of earlier commits

The performance page had mixed a dozen commits, and its 97% at 2,500 meters did not reproduce (82 to 92%). It now has only figures of the release.
These tables were not measured again, and each names its commit where that was recorded. The radio figures without one are of `e3b3275`, from seed 70000, and "the storm above" is
[that of today's tables](../docs/performance.md#radio). [release-comparison.md](release-comparison.md) has the release against its predecessors.

## Other links and faults

| Case | Link | Totals passing | Slowest (s) | First interval |
| --- | --- | --- | --- | --- |
| `collectors` | 5 collectors of 400 meters, 150 kbit/s | 100% | 115 | 100% |
| `multihop-first` | 400 meters, with the storm in the first interval | 100% | 114 | |
| `multihop-dark-after-report` | 400 meters, which go dark once they have reported | 91% | 175 | 100% |
| `multihop-waves` | 400 meters, which go dark over the first 40 s (120 seeds from 1000, on which the deferral was tuned) | 93% | 175 | |
| `channel`, `channel-deep` | 2,000 meters on one channel of 100 kbit/s with 5% loss, and a queue of 1 or 10 s | 99.2%, 100% | 127 | 100% |
| `channel-halved` | 1,000 meters, and the rate halves without notice | 100% | 113 | 100% |
| `cellular` | A NAT and a 1.2 s backhaul | 100% | 88 | 100% |
| `congested-cell` | 6,000 meters behind a NAT on 250 kbit/s, with 40% of that for 40 s, and no dark meters | 100% | 118 | 100% |
| `congested-cell-first` | The same, congested in the first interval (10 seeds from 700000) | 100% | 116 | |
| `scenarios/scale/congested-cell.yaml` | That file in simulated time, from its key setup (8 seeds). One seed has all of the late totals. | 93% | 133 | |
| `nat-mesh` | 1,500 meters on five border routers of 150 kbit/s behind one NAT; 5% dark, and the leader killed at 60 s (40 seeds from 700000) | 100% | 116 | 100% |
| `nat-multihop-first` | 300 meters on one such border router, with the storm in the first interval (60 seeds) | 97% | Over 300 | |
| `nat-cell-backlog` | 1,500 meters behind a NAT on 125 kbit/s, after 26 to 31 minutes without the center (8 seeds from 700000) | 100% | 116 | |
| `lossy` | 12% loss, a round trip of 1 to 3 s, a 600 ms backhaul | 99.8% | 106 | 100% |
| `lossy-dark-after-report` | The same, and the meters go dark once they have reported. What only an isolated leader has received is lost. | 95% | 76 | 100% |
| `fast` | No limit. The added p99 is 3.2 s. | 100% | 48 | 100% |

The next cases have 24 to 40 seeds, and the address cases 100. Three figures are for the multi-hop mesh, the channel and relays.

| Case | Result |
| --- | --- |
| A rotation of every epoch, or 30% dark for three intervals, on the multi-hop mesh with and without relays | Every total of the rotation, and every one after the return, passes. |
| Four hours without the fog | Every late total is published. On the multi-hop mesh with and without relays, 1 of 960 lacks over 0.5% of its live meters (20 seeds each, at `afa5786`). Of the next three intervals' totals, 100%, 97% and 99% pass. |
| First key setup (8 seeds, at about `7e9eb42`) | At most 22 minutes for 400 meters on the multi-hop mesh, 40 for 2,000 on the channel, and 159 s for 500 on the lossy link |
| Twice the capacity, on the channel | Every total is published within 310 s, at 75% or more of the best goodput, and the next interval passes. |
| The same behind a NAT, or on the multi-hop mesh (6 seeds from 700000) | Every total is published, within 595 and 508 s, at 39 to 44% and 52 to 58% of the best goodput. The next interval is on time. |
| 700 meters on one border router behind a NAT, which is twice its capacity in every interval (`nat-multihop-overload`, 6 seeds) | The first interval takes 286 to 326 s, and the fifth 198 to 235 s. |
| The same with intervals of 5 minutes, 0.5% of the readings missing, and a storm in the last interval (`nat-multihop-overload-5m`, 12 seeds from 502, `-intervals 12`) | Every total is published. The first interval takes about 580 s, and 117 of the 120 from the third on take at most 283 s. One seed's second takes 1,787 s. |
| 500 meters on a channel of 15 kbit/s behind a NAT (`nat-channel-overload`, 6 seeds) | The first interval takes up to 745 s, and later ones at most 228 s. |
| A fifth of the meters get a new address in the minute before the close | 100% pass on all three, and 99.8% behind a NAT. |
| Every meter restarts near the close | All pass on the multi-hop mesh (16 seeds, at `1c40fd2`). If half of the meters have a new port, 89% pass (100 seeds). On the channel, 100% passed at `e3b3275`, and 73% do with new ports (16 seeds). |

Of 100,000 seeds of `TestSeeds` from 14000000, with random links and faults, 40 fail at `fba14bf6`: 20 on a mesh of 50 kbit/s, and 6 with a total that is lost under wrong meter clocks ([all kinds](bugs/tests/remaining-seeds.md)). None has a wrong total.

## Subtotals

Three phases in each neighborhood, with the storm and the leader failure above. Add `-subtotals` to the command. `channel` is of `4d3b27ec` from seed 441000, and the others are of `609b38aa` from seed 440000.

| Case | Seeds | Median without, with (s) | p95 without, with (s) | Totals passing without, with |
| --- | --- | --- | --- | --- |
| `multihop-150`, 400 meters | 100 | 110.3, 111.1 | 111.7, 112.9 | 100%, 100% |
| `relays-150`, 1,000 meters | 100 | 47.9, 48.7 | 53.7, 55.7 | 100%, 100% |
| `cellular`, 2,000 meters | 100 | 54.6, 55.0 | 61.6, 70.2 | 100%, 99.8% |
| `channel`, 2,000 meters | 400 | 99.9, 101.0 | 111.9, 114.5 | 98.5%, 97.5% |

A recovery needs 48 responses in place of 44, so it more often waits for a timeout.

On real processes, `scenarios/households/phases.sh` runs a day of 537 Swiss homes through two storms and two leader crashes. All 96 totals had their subtotals, and each equalled the source file's sum.

## Reactive energy

Every neighborhood has [reactive energy](../docs/reactive.md), with the storm and the leader failure above. Add `-reactive` to the command. Both columns are of `d886e325`, from seed 950000.

| Case | Seeds | Median without, with (s) | p95 without, with (s) | Totals passing without, with |
| --- | --- | --- | --- | --- |
| `relays-150`, 1,000 meters | 30 | 47.9, 48.5 | 52.3, 53.9 | 100%, 100% |
| The same with `-subtotals` | 20 | 48.8, 49.4 | 50.3, 57.7 | 100%, 100% |
| `relays-150`, 2,000 meters | 15 | 50.2, 65.4 | 56.1, 73.5 | 100%, 100% |
| `relays-150`, 3,000 meters | 15 | 64.7, 104.2 | 75.0, 115.3 | 100%, 100% |
| `relays-150`, 4,000 meters | 5 | 83.7, 142.7 | 96.3, over 300 | 100%, 20% |
| `relays-50`, 300 meters | 40 | 65.8, 68.0 | 113.6, 114.1 | 100%, 97.5% |
| `relays-50`, 500 meters | 40 | 67.3, 76.0 | 161, 283 | 92.5%, 87.5% |
| `multihop-150`, 400 meters | 40 | 110.2, 110.7 | 111.6, 112.6 | 100%, 100% |
| `multihop-150`, 500 meters | 30 | 111.7, 113.3 | 139, 160 | 83%, 53% |
| `channel`, 2,000 meters | 20 | 99.8, 106.1 | 111.6, 112.5 | 100%, 100% |
| `cellular`, 2,000 meters | 10 | 54.3, 54.3 | 61.5, 61.5 | 100%, 100% |

A bundle is mostly payload, so the airtime of the answers that reach the border router of 3,000 relaying meters rises from 16.4 to 25.3 s in a calm interval. **On a relayed mesh, count each meter with reactive energy as 1.6.**
A single report is mostly its frame's overhead, so without relays the second point matters only on a mesh that is already full.

## Real processes

`fogsum sim run scenarios/scale/NAME.yaml --output runs/NAME`, each on its own 8-core machine. The rows marked † are of `4dfd313`, `stand-in` is of `fba14bf6` on 8 cores of a shared machine, and the others are of `e3b3275`.

| Scenario | Totals within 120 s | Live meters included | Slowest (s) | Added latency, p50 / p99 (s) |
| --- | --- | --- | --- | --- |
| `collectors` | 8 of 8 | 99.97% | 110 | 39.6 / 45.4 |
| `relays` † | 8 of 8 | 100.00% | 109 | 34.5 / 70.5 |
| `single-channel` † | 8 of 8 | 100.00% | 112 | 66.2 / 72.9 |
| `congested-cell` †, whose only interval is the link's first, three runs | 12 of 12 each | 98.90%, 99.55%, 99.77% | 116 to 118 | 69.2 / 82.7 at most |
| `congested-cell` | 8 of 12 | 94.27% | 134 | 74.6 / 88.6 |
| `cellular` | 32 of 32 | 100.00% | 83 | 3.0 / 38.0 |
| `stand-in`: 200,000 meters, 100 fog nodes, a storm and six crashes | 800 of 800 | 99.99% | 80 | 1.6 / 3.2 |

The only violations were those four late totals. Two of the four runs of `congested-cell` miss its 99.5% of the live meters, and `cellular` misses its 10 s of added latency.
In `stand-in` the largest fog node had 104 MB and the largest center node 294 MB, and key setup took 216 s.

## A regional storm on 2.4 million meters

`full-fleet-regional-storm` has 2.4 million meters on 70 machines. After a storm, it continues with 30% of the meters of 120 substations dark for three intervals. One run of a build shortly before `21c81b5` published all 28,800 totals, without a violation.

| Measurement | Result |
| --- | --- |
| The region's 1,440 withheld totals, after the return | All within 101 s, each with all 500 meters |
| The 17,760 other totals of those intervals and the next | All within 110 s, with every live meter |
| Largest fog node, center node | 61 MB, 1.50 GB |

## Faults of real machines

12,000 meters, 6 fog nodes and 6 center nodes, each node on its own one-core machine, with 40 ms to the center. Two such deployments shared the machines: one on relayed meshes, and one
behind a NAT. In each interval a fifth of the meters of half the neighborhoods were dark until 130 s, so each fault met both a collection and a late total's recovery. During the power cuts, 3% of the other
meters went dark after their report. A power loss drops unsynced writes. Machines only started their nodes again, and no administrative command ran.

`sim check` and the [independent checker](../docs/promises.md#independent-history-check) found no violation. All 528 totals were published, and all 118,534 reports with a receipt by the cutoff were included.
The first two rows are of `3684dc9`, and the others of a build shortly before `21c81b5`.

| Fault | Slowest total from the close: mesh, NAT (s) | Slowest late total after its meters' return (s) |
| --- | --- | --- |
| None | 62, 44 | 28, 140 |
| All 12 machines lose power twice, and one of each tier is destroyed and not replaced | 98, 70 | 57, 139 |
| All fog machines lose power three times, and two are destroyed | 113, 68 | 103, 140 |
| All center machines lose power three times, and one is destroyed | 90, 44 | 74, 159 |
| Partitions: two machines of each tier, the fog from the center, and one-way | 67, 46 | 60, 140 |
| All fog disks at 10 IOPS, and all center disks at 40 | 78, 35 | 81, 140 |
| All clocks step a day ahead, and then five are a day off | 78, 34 | 75, 138 |

The earlier build also had the second row's faults. Late totals then took up to 316 s on the mesh, and the worst total had 450 of 500 meters. Behind a NAT a late total mostly waits for its meters' next reading; the interval here was 240 s.

## Diagnosis

`go test ./internal/verify/simtest -run 'TestDiagnosis$' -v -diagnosis-seeds 20`, in simulated time. One neighborhood of 500 meters (250 with
`paillier`) has the faults. The radio loses 5%, another 5% of meters are dark in each interval, and the leader crashes during the diagnosis.
The channel of 100 kbit/s has 2,000 meters. No healthy meter was quarantined.

| Faults | Radio | Totals lost | First outcome, after the close |
| --- | --- | --- | --- |
| 10 meters: keys, offsets and ciphertexts | Uncapped | 1 | 88–117 s |
| 10 meters' keys, `paillier` | Uncapped | 1 | 50–58 s |
| 10 meters: keys, offsets and ciphertexts | 100 kbit/s | 1 | 282–355 s |
| 10 meters' keys | 100 kbit/s | 1 | 97–115 s |
| 20 holders, either scheme | Uncapped | 0 | 60–79 s |
| 20 holders | 100 kbit/s | 0 | 116–181 s |

A meter that adds 2^50 Wh costs one total (`-run OutOfRangeCosts -diagnosis-seeds 10`). It is named 71–89 s after the close on an uncapped link, and after 209–399 s on a multi-hop
mesh of 300 kbit/s with 8% dark and a leader crash. On a link at its capacity, the meters that were dark during a diagnosis may be left out of their first total after they return.
If that total needs them, it reads `withheld` until their tests end. On 100 kbit/s, 9 of 40 were published after 123–148 s.

## The center

Three nodes and their clients share one 8-core machine. History is 14.3 million outcomes, a month of the fleet, and takes
2.5 GB per node. The table is of commit `cd17f01`.

| Measurement | Result | Command |
| --- | --- | --- |
| One neighborhood's month, p50 / max | 51 / 73 ms | `GOMAXPROCS=8 go test ./internal/center -run '^$' -bench History -benchtime 20x -timeout 0` |
| The fleet's latest interval | 37 / 43 ms | The same |
| A day of the fleet as CSV | 1.1 / 2.3 s | The same |
| Median of 4,800 simultaneous totals, alone and during 15 exports | 0.34–0.37 s, 0.36–0.37 s | The same, three runs |
| Restart until ready, on 2 cores | 1.3–2.3 s | `go run ./internal/center/centerbench -history 2976 -processors 2` |
| Slowest of 4,800 totals just after all nodes restart | 2.2 s | The same |

With an [archive](../docs/restore.md), a day of history and 3 cores for all three nodes (`go run ./internal/center/centerbench -archive -faults=false -processors 3 -history 96 -bursts 20`, one run),
the archive has a burst 0.12 to 0.23 s after its last total, and its log grows by 4.7 MB an interval. A restore that replays 20 intervals takes 6.5 s. The next 4,800 totals are published 54 s after the nodes start.

A center node that starts with an empty disk copies the fleet's secrets from a peer. Without one, it computes them in about 110 core-seconds. Finding one of 2.4 million meters takes 3 to 5 ms, with an index
that a node builds in 1 to 6 s after its start (`go test -run '^$' -bench MeterLookup ./internal/center/ledger`).

## History and an empty node

Three nodes with 600 neighborhoods shared 3 cores, one run each: `go run ./internal/center/centerbench -neighborhoods 600 -history N -processors 3 -bursts 3 -collection 500ms`.

| History (N) | An empty node votes | It then has every segment | Daily backup | First backup |
| --- | --- | --- | --- | --- |
| 3 days (328) | 2.5 s | At once | 0.20 s | 0.26 s |
| 30 days (2,920) | 2.9 s | 2.2 s | 0.26 s | 1.6 s |
| 300 days (28,840) | 3.2 s | 22 s | 0.26 s | 15 s |
