# A paused center node delayed each operator command by 30 s

- **Found by** two of the models that tested the fixes.
- **Cause:** a paused node's kernel accepts the connection, and the command waited for the handshake's timeout before it tried the next node.
- **Fix:** it tries the next after 1 s. The handshake continues, so a slow link still connects.
- **Test:** a step of `TestCenterGrowthColdStartAndRestoreFromTheContinuousExport`, which fails without the fix.
