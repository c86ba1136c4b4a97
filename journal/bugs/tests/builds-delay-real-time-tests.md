# Builds ran beside the tests with real-time deadlines

**Found by** the model that repeated the real-time tests, from the code. `operationstest` linked `fogsum` 18 times and compiled it three more times with another `time` package,
while its own clusters and those of `scenarios` ran. On shared cores, bursts of 160 to 350 MB/s of writes raised the slowest fsync from about 5 ms to 160 to 360 ms.

**Fix.** `operationstest` builds each of its two programs once, before any cluster starts. [.ci/test](../../../.ci/test) gives it and `scenarios` a stage each, and calls `sync` before each stage.

**Cost.** CI takes about 200 s longer. No limit, timing, workload or seed has changed, and no test shows the order of the stages.

## Repeated runs

We ran up to about 30 clusters at once on 8 cores, of which the host took up to 47%. `links/short-interval.yaml` was not among them.

| Tests | Runs | Failures |
| --- | --- | --- |
| 38 fault scenarios, both schemes together, and 8 link scenarios | 971: 12 to 38 of each, but 9 of `channel-rotation` and 4 of `slow-backhaul` | 0 |
| The same, during one stall of about 45 s | 16 | 8, with late or pending totals |
| The other tests of `scenarios` | 12 of each | 0 |
| `operationstest`, except the next row | 6 of each | 0 |
| `TestDashboardAndMetersExplainAnOutage` | 17 | 1 during that stall, and [1 race](outage-test-ends-before-meter-event.md) |

During the stall the kernel reported I/O pressure and fog nodes took seconds to start, while the simulators' CPUs kept up. Other work shared the disk, and we did not find the writer.

| Scenario | Nearest approach to a limit, outside the stall |
| --- | --- |
| `channel-rotation` | 0.4 s before its deadline of 4 s, and usually 1.3 s |
| `wrong-holders`, `elgamal` | 0.6 s before 12 s on overloaded cores. Its diagnosis needs seconds of CPU. |
| `roster-changes` | 98.12% included, for 98%. Its dark meters alone can cause that, which leaves 2 readings. |
| `fog-*` | 1.6 s added, for 3 s |
| `nat` | 1.1 s added, for 3 s |
| `channel-storm`, `collectors`, `relays` | 3.8, 3.9 and 4.2 s before 24 s |
