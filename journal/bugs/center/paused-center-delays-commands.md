# A paused center node delayed each operator command by 30 s

- **Found by** two of the models that tested the fixes.
- **Cause:** a paused node's kernel accepts the connection, and the command waited for the handshake's timeout before it tried the next node.
- **Fix:** it tries the next after 1 s. The handshake continues, so a slow link still connects.
- **Test:** a step of `TestCenterGrowthColdStartAndRestoreFromTheContinuousExport`, which fails without the fix.
- **A pause after the handshake** was a lead from the code. gRPC's keepalive closes that connection after 10 s of silence and a timeout of 15 s, and the command continues on the next node.
  `scenarios/finds/restore-after-two-replacements.py` pauses a node during a drain, which succeeded 25 and 6 s later in two runs. A shorter timeout would end commands on a slow link.
