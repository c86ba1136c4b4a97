# Real-time tests run apart from the simulations

`TestLinks` failed in four full CI runs in a row, and passed alone. Its scenarios run 5 to 30 times as fast as real time, so a pause of 100 ms costs them up to 3 s.
The simulations ran beside them at `nice 19`, but kept all 32 virtual cores busy, and the host then took up to 66% of each core's time, whatever the priority.

To rule out a regression, we paused every process of `links/nat.yaml` for half of the time after its key setup, at random, for 40 ms on average.

| Build | Runs that added over 3 s | Added latency of the slowest total (s) | Without pauses (s) |
| --- | --- | --- | --- |
| `ea56f9d`, which had passed CI | 7 of 16 | 2.0 to 5.1 | 0.8 |
| `e760521` | 5 of 14 | 1.4 to 5.0 | 0.7, 0.8 |

Two more runs of `e760521` ended early together with their shell. No run repeated the 11 s of the CI run, which remains untraced.

[.ci/test](../.ci/test) therefore runs the packages in stages. No limit, timing, workload or seed has changed.
[Builds](bugs/tests/builds-delay-real-time-tests.md) had the same effect, and no longer run beside a cluster either.

## The stages overlap again

The scenarios now run [at production timing](production-timing-tests.md), which takes 17 minutes and little CPU. With 16 cores or more, [the stages](../.ci/stages.sh) therefore run in two lanes.

| Lane | Stages |
| --- | --- |
| Background | The scenarios, and four of them with the race detector in every process. After `operationstest`, also the race detector on the packages. |
| Foreground | Unit tests, `operationstest`, the simulations, and then the linters and other checks. |

- `operationstest` still has intervals of seconds, so nothing CPU-bound runs beside it.
- The simulations take every core, so they come late, at `nice 19`. The tightest scenarios, which allow a fog failure 3 s, end after about 8 minutes.
- The linters used to run first, and would delay the longest lane by 40 s.
- With fewer cores the stages run in turn, with six clusters per core.

The race stage selects every package whose code starts a goroutine or has a mutex, so a new one needs no entry in a list. Its first run took 36 core-minutes and found no race.
Neither did the four scenarios, which take 12 minutes. The detector sees only the interleavings of one run.

## The scenarios run alone again

With the tests of the fixes for cluster version 6, the unit tests kept every core busy for 6.5 minutes beside the scenarios. In one run `TestDemo` and seven fault scenarios then missed their times, while the simulator was up to 5.8 s behind.
The scenarios now run first and alone, with unchanged limits. That adds their 17 minutes to the whole run, which should shrink again by making the unit tests of `api`, `export` and the dashboard cheaper.
`TestDemo` also missed its deadline of 7.5 s beside the key setups of the other scenarios alone, so it runs before them.
Under the race detector, two or three tests of `consensus` lost their leader or timed out in two runs beside the simulations, so that package runs before them.
