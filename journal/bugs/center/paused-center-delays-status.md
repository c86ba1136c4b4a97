# A paused center node delayed `status` by 16 s, and its drain by 30 s

- **Found by** the model that tested [the fix for other commands](paused-center-delays-commands.md).
- **Cause.** Each probe of all nodes waited 8 s for the paused one.
- **Fix.** Once a node has answered as ready, the others get its time again, plus 1 s, to complete their handshakes. Center nodes share a fast network, so their round trips are similar.
  A connected node keeps the 8 s. So does the check of `roster apply` for the center's keys, which must not overlook a slow node.
- **Result.** In one run, `status` took 2.2 s, `node list` 3.2 s and the drain 5.5 s.
- **Cost.** A node whose handshake is that much slower is listed as `unreachable`.
- **Test.** `TestCenterGrowthColdStartAndRestoreFromTheContinuousExport` in `internal/verify/operationstest` bounds `node list` by 15 s. It took 17 s.
