# Starved nodes looked like a stuck total after a roster change

**Found by** one run of `operationstest` beside CPU-bound work. `TestSigningManual` exported the two totals of `elm` after its last roster change as pending (`recovering`), and `TestGridManual` found a late mesh in its final status.
Both had passed at `4348c319`, so we suspected the bulk lane for epoch keys and leadership by fitness. That guess was wrong.

**Cause.** The nodes stalled for about 50 s, whatever their cluster. Center nodes of independent clusters lost their leaders within the same seconds, and round trips on loopback reached 173 ms.
The backlogs of three clusters, including the two pending totals, then settled within the same 1.5 s. The load of the host during that run was not recorded by the second, so the lack of CPU is an inference.

To reproduce it, we pinned the nodes and meters of both tests to one core for 55 s, beside busy loops at `nice -10`. The table counts the failed runs.

| Busy loops | `TestGridManual`, `4348c319` | With the suspected changes | `TestSigningManual`, `4348c319` | With the suspected changes |
| --- | --- | --- | --- | --- |
| 10, 30 or 90 at `nice 0`, for 41 s | 0 of 3 | 0 of 3 | 0 of 3 | 0 of 3 |
| 20 | 5 of 5 | 5 of 5 | 0 of 5 | 1 of 5 |
| 40 or 80 | 2 of 2 | 2 of 2 | 2 of 2 | 2 of 2 |

The failures had the same messages as the original ones, and no total was wrong. In the three failed runs of `TestSigningManual` with the changes, every late total settled within about 1 s after the loops ended.
Without the loops, each test passed 15 times out of 15, on 32 cores at a load of 100 and more. The slowest of the 1,030 totals whose logs we measured settled 1.2 s after its close, for a deadline of 5 s.

**No fix.** No code, limit or timing has changed. Nothing CPU-bound may run beside `operationstest`, as [the stages](../../test-stages.md) ensure.
Where Linux has autogroups, `nice` only ranks the processes of one session, so it does not protect the tests from work that another terminal has started.

**Not traced.** In the failed run with 20 loops, `elm` settled no total for 45 s, while the three small neighborhoods were at most 4 s late.
The newest total has priority, so if the shares of one total take longer than an interval, each new total may displace the last before it has enough. We did not confirm that.

To tell a stall from a defect, compare the times of `total settled` and `reachability changed` in the logs of different tests.
