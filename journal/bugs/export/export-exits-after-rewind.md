# The export exited if the center stopped while it repaired a file

- **Found by** the second model that tested the input fixes.
- **Cause.** Each new pass over the feed first asks for the deployment, and that request gave up after 5 s, as it should only at the start.
- **Fix.** Once the export has connected, it repeats that request through an outage.
- **Cost.** None.
- **Test.** `TestContinuousExportWaitsThroughAnOutageAfterARewind` in `internal/center/api/export`, which fails without the fix.
