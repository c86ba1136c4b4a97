# Tests that failed by chance

Three of four submissions were refused for a test that passes alone. CI runs all unit packages and about 100 scenarios at once, in one network namespace.
We read the tests that use real time, sockets or subprocesses, and then repeated them under each kind of disturbance. No limit, timing, workload or seed has changed.

## Finds

| Failure | Cause | Evidence | Fix |
| --- | --- | --- | --- |
| `TestContinuousExportWaitsThroughAnOutageAfterARewind`: "locked by another process" | A `flock` belongs to the open file, which a child shares from its fork until its exec. Closing the parent's descriptor did not release it. | Beside a goroutine that starts processes, 21,868 of 139,104 locks after a close were refused, and without it 0 of 149,990. | `filelock.Lock.Close` unlocks first, also for the simulator's directories. Then 0 of 127,326 were refused. |
| `TestExportFollowsNewURLsThroughAnOutageWithoutItsTokenFile`: an unknown certificate | Another package's server got the port of the stopped node. | It failed once in the loop with pauses. Of 100,000 listeners on port 0, 20 got that port. | `apitest` keeps a connection on each port until the test ends. Then none got it. |
| `faults/crash-loop` added over 12 s | [An idle link counted as a standing queue](bugs/collection/idle-time-counts-as-queue.md). The bug is the product's. | 1 of 47 seeds in virtual time | In the window |
| None seen | `operationstest` killed each script's process group at the test's end, when its ID could be another test's. The machine has 32,768 IDs, and every simulated node leads a group. | By reading. It has no test. | Each trial has one group, whose leader lives until the kill. |

Pebble's locks are `fcntl` locks, which a child does not inherit. Every other test that stops a TCP server and dials it again has a reservation or keeps its listener.

## Attempts

Each run is one package's test binary, in shuffled order, with `GOMAXPROCS` of 2, 8 or 32. Up to twelve shared three cores and one network namespace.

| Disturbance | Packages | Runs | Failures |
| --- | --- | --- | --- |
| Only the contention | 127 | 149 | 0 |
| Stopped for a third of the time, for 300 ms on average | 24 | 533 | 1, the port. The loop itself ended 4 more with `SIGHUP`. |
| The wall clock passes midnight UTC, and so an interval's close, within 30 s | 22 | 131 | 0 |
| The meter's process tests, from 3 s before to 450 s after that | 1 | 21 | 0 |
| The date is 40, 400 or 4,000 days later | 8 | 24 | 0 |
| The center's fsyncs block for 1.5 s in every 7 s | 4 | 15 | 0 |
| The race detector | 26 | 55 | No race. All 6 runs of `api` and `export` hit the loop's limit of 12 minutes, in two CPU-bound tests, so those packages are not covered. |
| The files that use `synctest`, five times in each run | 12 | 949 | 0 |

An overlay of package `time` shifted the clock, as in the upgrade tests.

| Stage | Cores | Result |
| --- | --- | --- |
| Unit tests | 2 | All 128 packages pass, in 6.6 minutes. |
| `operationstest` | 2 | All 31 tests pass, in 26 minutes. |
| `operationstest`, nine at once beside race binaries | 3 | Stopped after 14 tests. Two missed the start of their first roster, because their set-up took over 16 and 30 s. One build lost files of a shared cache. |
| `operationstest`, five at once, beside other clusters | 5 | 30 of 31 pass. The other is the first item below. |
| 52 scenario files in virtual time, 16 seeds each | | 1 of 832 runs failed: `center-site-loss`, below. |
| The same and `links/nat` after the fixes, 12 fresh seeds each | | 0 of 636 |
| Seven scenario files with real processes, twelve at once | 2 | 24 of 24 runs pass. |

The seeds in virtual time were the cheapest way to find a scenario's tail: all fault files cost two core-minutes per seed, and real processes draw new keys and timings in every run.

## What can still fail

- **Untraced:** `TestFailedFogNodesAreReplacedWithoutAnOperator` failed once. Behind a NAT all three replicas were replaced, and 45 of the 46 totals were published. One was still withheld provisionally two minutes later,
  although all six meters were in the later ones. The new replicas kept losing the center for a minute, so the cores were probably starved. The log names neither the interval nor the meter, and it may be a bug of the product.
  It did not recur in 53 real runs up to that step, about 20 of them beside 120 busy loops, nor in 390 runs in virtual time, 150 of them with pauses of the nodes. One more real run missed its first roster's start.
- In a last series of 24 real runs on three cores, beside 70 busy loops, that failure did not recur either, but five runs failed. One missed its first roster's start. In three, the center replaced the two nodes
  in two moves a second apart, where the test expected one move. In one, no meter had found the new replicas a minute after the move, as in the next item.
- In 16 of 240 of those virtual runs, with 100 ms of jitter, every total after the loss was withheld. Probably a meter had no list of rendezvous nodes yet, which is a known issue. That is not traced.
- `faults/center-site-loss` adds 7.2 s, for a limit of 5 s, in 7 of 60 further seeds. The cause is in the simulation's model of the pool: once all six nodes are asked during an election and two are silent,
  it waits for seven hedge delays. The real pool ends the exchange when the last node misses a poll, and real nodes hold requests during an election. Twelve real runs added 2.8 to 4.1 s.
  The model is unchanged, because that would redraw every seed. The default seed passes, but any change of timing can flip it.
- `links/channel-calm` allows no change of leader, so [a pause of its host](bugs/collection/fast-nat-link-counts-as-full.md) can fail it.
- The slowest total of `links/channel-storm` took 94 to 116 s in 30 seeds, of 120 s.
- `operationstest` [needs spare CPU](bugs/tests/starved-nodes-look-like-a-regression.md), above all in the first seconds of a test.
- Many tests of package `center` make calls that they do not repeat, so an election at that moment would fail them. None of the disturbances above did.
