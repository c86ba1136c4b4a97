# The release against its predecessors

The release is `9f88363b`, the previous one `20d2da5b`, and the baseline `84dee2d`. All runs were on one 32-core AMD EPYC virtual machine that ran nothing else.

## What got worse

| Figure | `20d2da5b` | Release |
| --- | --- | --- |
| `stand-in`: fog CPU per report | 128 to 144 µs | 239 to 294 µs |
| `stand-in`: added latency, p99 | 3.0 to 3.3 s | 8.2 to 9.9 s |
| `stand-in`: setup; the center's CPU time | 179 to 191 s; 18 to 20 s | 241 to 321 s; 22 to 27 s |
| Largest fog node and center node in `stand-in` | 109, 298 MB | 125, 342 MB |
| The same in `substation-cost` | 70, 85 MB | 83, 99 MB |
| UDP payload of reports and acks in `substation-cost`, and in `stand-in` | 8.6 MB; 49 MB | 11.8 MB; 54 to 56 MB |
| `multihop-150`: passing, and the slowest | 99.5%, 113 s | 97.5%, 172 s |
| The slowest total of `multihop-waves` and `multihop-reboot` | 116 and 177 s | One of each is unpublished after 300 s. |
| `cellular`: median, and omitted live meters | 47 s, 3 | 55 s, 6 |
| `nat-cell-backlog`: median | 57 s | 82 s |

The three cases without relays trade time for inclusion: they omit 0, 75 and 1 live meters, where the previous release omitted 8, 183 and 125.
500 meters without relays on 150 kbit/s pass 78%. The manual had 97% for that at `e3b3275`, on other seeds, and now recommends 400.

### Where the CPU time of `stand-in` went

A quarter of the scenario ran with `--profile` on ten commits at once, with 3 cores each. A time limit ended all ten runs before their summaries, so the bisection failed, and the slower totals have no explanation.
The fog nodes' profiles of three commits remain, of one run each. They show no single cause, and most of the rise precedes `0d7458c5`.

| CPU time of the fog nodes (s) | `fba14bf6` | `0d7458c5` | `73990558` |
| --- | --- | --- | --- |
| All samples | 6.5 | 11.7 | 12.1 |
| `leader.advance`, which has the scheduler | 0.7 | 1.7 | 1.9 |
| Compression between replicas, both ways | Not among the largest | 1.0 | 1.6 |
| Receiving datagrams | 1.2 | 2.1 | 1.9 |
| Sending them | 0.5 | 1.0 | 1.0 |
| Adding ciphertexts | 0.5 | 0.6 | 0.5 |

## Real processes

There were three rounds. In each, all versions ran at the same time on disjoint cores, and the versions rotated through the sets of cores from round to round. No run had a violation.
The baseline has no multi-hop mesh, no relays, no NAT and no simulated time, so of these it can run only `stand-in` and `saturation`, whose files have not changed. It uses Paillier.

| Scenario and figure | `84dee2d` | `20d2da5b` | Release |
| --- | --- | --- | --- |
| `relay-storm`, with the seeds 37 to 39: the slower storm total (s) | | 110.0, 99.7, 109.6 | 47.7, 49.0, 48.1 |
| The slower calm total (s) | | 57.4, 58.3, 62.9 | 35.8, 36.1, 38.6 |
| Acks after the report, p99 (s) | | 220, 190, 190 | 50, 51, 50 |
| `substation-cost`: from the close, p50 (s) | | 53.5, 52.6, 53.6 | 36.1, 36.7, 36.9 |
| Fog CPU per report (µs) | | 631, 633, 731 | 244, 252, 279 |
| A substation's backhaul per interval (MB) | | 1.23, 1.23, 1.24 | 0.36, 0.37, 0.37 |
| `stand-in`: included over enrolled meters | 90.0%, 90.0%, 90.1% | 95.2% each | 95.2% each |
| Added latency, p50 (s) | 14.6, 10.2, none | 1.5, 1.5, 1.6 | 1.6, 1.6, 1.7 |
| Added latency, p99 (s) | 20.1, 20.0, none | 3.0, 3.3, 3.1 | 9.9, 8.2, 8.7 |
| Added latency, maximum (s) | 21.9, 21.7, none | 11.2, 17.4, 6.1 | 23.5, 13.7, 15.8 |
| Fog CPU per report (µs) | 1,030, 914, 1,164 | 128, 129, 144 | 266, 239, 294 |
| Backhaul (MB) | | 71 each | 57, 56, 56 |
| Readings without a final ack at the end | | 63, 53, 66 | 0 each |

`20d2da5b` had the cutoff of 70 s in `relay-storm`, which it needs. Both versions included every live meter in the first two scenarios. The baseline had 8 cores like the others, against 32 in [its own entry](baseline.md),
and probably lacked CPU time: it published at the floor of 90%, and its third summary has no latency.

## Radio

Both versions ran the same seeds, from 31000000. Simulated time repeats exactly, so each ran once. `20d2da5b` has a cutoff of 70 s on relayed meshes, and gets the later cases from [a patch](release-comparison.patch) that changes no product code:

```sh
mkdir /tmp/previous && git archive 20d2da5b | tar -x -C /tmp/previous
patch -d /tmp/previous -p1 < journal/release-comparison.patch
go -C /tmp/previous test -c -o /tmp/previous/simtest ./internal/verify/simtest
SIMTEST=/tmp/previous/simtest internal/verify/simtest/radio-figures.sh 'relays-(150|calm|waves|area)$'
```

Each cell has `20d2da5b`, and then the release. An unpublished total omits no meter.

| Case | Seeds | Passing | p50 / p95 / slowest (s) | Live meters omitted | Acks p99 (s) |
| --- | --- | --- | --- | --- | --- |
| `relays-150` | 200 | 100.0% → 100.0% | 109 / 113 / 114 → 48 / 51 / 59 | 0 → 0 | 116 → 6 |
| `relays-calm` | 200 | 100.0% → 100.0% | 52 / 57 / 62 → 36 / 38 / 41 | 0 → 0 | 115 → 6 |
| `relays-waves` | 200 | 98.0% → 100.0% | 109 / 114 / 217 → 51 / 66 / 76 | 46 → 3 | 116 → 6 |
| `relays-area` | 200 | 94.5% → 100.0% | 108 / 121 / 254 → 49 / 61 / 75 | 3 → 0 | 116 → 6 |
| `relays-first-1000` | 200 | 92.8% → 100.0% | 110 / 136 / 180 → 48 / 51 / 54 | 41 → 0 |  |
| `relays-150 -meters 2000` | 50 | 100.0% → 100.0% | 101 / 110 / 112 → 51 / 57 / 65 | 0 → 0 | 111 → 10 |
| `relays-150 -meters 3000` | 50 | 27.0% → 100.0% | 150 / 229 / 300 (12 unpublished) → 64 / 76 / 84 | 0 → 0 | 250 → 14 |
| `relays-50 -meters 100` | 100 | 100.0% → 100.0% | 100 / 115 / 116 → 67 / 87 / 98 | 0 → 0 | 13 → 3 |
| `relays-50 -meters 400` | 100 | 87.0% → 100.0% | 114 / 183 / 232 → 57 / 77 / 83 | 20 → 0 | 71 → 8 |
| `relays-50` | 100 | 97.0% → 100.0% | 113 / 118 / 217 → 57 / 77 / 85 | 1 → 0 | 81 → 9 |
| `relays-mixed-1000` | 100 | 2.0% → 99.0% | 174 / 250 / 277 → 98 / 105 / 107 | 37 → 12 | 116 → 34 |
| `relays-reboot` | 100 | 99.0% → 100.0% | 56 / 106 / 115 → 36 / 38 / 56 | 22 → 0 | 115 → 6 |
| `activation-relays` | 50 | 0.0% → 100.0% | 300 / 300 / 300 (100 unpublished) → 66 / 76 / 78 | 0 → 0 | 117 → 6 |
| `multihop-150` | 200 | 99.5% → 97.5% | 110 / 112 / 113 → 111 / 113 / 172 | 8 → 0 | 41 → 41 |
| `multihop-waves` | 200 | 80.5% → 91.5% | 111 / 113 / 116 → 111 / 114 / 300 (1 unpublished) | 183 → 75 | 41 → 41 |
| `multihop-dark-after-report` | 100 | 63.0% → 85.0% | 102 / 116 / 119 → 102 / 114 / 129 | 250 → 122 | 41 → 41 |
| `multihop-reboot` | 100 | 87.0% → 94.0% | 69 / 123 / 177 → 59 / 122 / 300 (1 unpublished) | 125 → 1 | 41 → 41 |
| `channel` | 50 | 100.0% → 100.0% | 98 / 111 / 114 → 98 / 110 / 115 | 4 → 3 | 162 → 165 |
| `cellular` | 20 | 100.0% → 100.0% | 47 / 51 / 53 → 55 / 59 / 60 | 3 → 6 | 38 → 36 |
| `nat-mesh` | 30 | 0.0% → 100.0% | 300 / 300 / 300 (90 unpublished) → 114 / 115 / 115 | 0 → 9 | 12 → 117 |
| `congested-cell-first` | 10 | 100.0% → 100.0% | 111 / 115 / 118 → 109 / 113 / 116 | 22 → 2 |  |
| `nat-cell-backlog` | 8 | 94.4% → 97.2% | 57 / 104 / 111 → 82 / 111 / 120 | 23 → 2 | 530 → 430 |

Against the targets: the storm's 52 / 60 s, the calm 40 s, the three other storms, 4,000 meters, 50 kbit/s, the NAT mesh, the congested cell, relayed restarts, the acks, the backhaul and the CPU time on a mesh are met. These are missed:

| Case | Target | Release |
| --- | --- | --- |
| A fifth of the meters cannot relay, p50 | 80 s | 98 s |
| No relays, dark during the collection | 95% | 91.5% over the first 40 s, and 85% after their reports |
| A mesh without relays restarts | 99% | 94% |
| Current totals during a backlog behind a NAT | 99% | 97.2% of only 8 seeds, and 83% on 63 kbit/s |

## The center at full size

One run each of the manual's `centerbench` command, on different machines of the same kind. With the leader killed, `0d7458c5` took 4.4, 5.5 and 7.5 s, and up to 3,920 fog nodes lost the center.
`73990558` took 4.6, 3.9 and 3.4 s, and none did. Its calm bursts took 3.1 to 3.6 s against 2.5, and nearly every other phase was also 15 to 40% slower, which suggests a slower host.

## Method

- The same code varied by up to a factor of 2 in a meter's CPU time between runs on this machine, so the versions ran side by side. They then share caches and memory, but equally.
- `BenchmarkHistory` never left its setup on a slow machine: its fog nodes do not poll, and counted as down after 75 s. Its wait is corrected, and it was not run again, so the manual no longer has its figures.
- A relay was documented at 22 KB of RAM, without a measurement. A nearly full one takes 29 KB. One of the 24 heap figures of `BenchmarkRoles` read 0.4 KB in place of 6, so repeat that benchmark. The flash figures of a holder in a storm at 5 minutes are of `0d7458c5`; the other rows repeated at `73990558`.
- `saturation` was not run, so the manual no longer has its figure, which was 33 to 39 µs a report at `a470534b` and 31 to 36 at `20d2da5b`.
