# The export exited if the center stopped while it repaired a file

- **Found by** the second model that tested the input fixes.
- **Cause.** Each new pass over the feed first asks for the deployment, and that request gave up after 5 s, as it should only at the start.
- **Fix.** Once the export has connected, it repeats that request through an outage.
- **Cost.** None.
- **Test.** `TestContinuousExportWaitsThroughAnOutageAfterARewind` in `internal/center/api/export`, which fails without the fix.
- **Second round.** Our first fix repeated the pass after any error that was no refusal, so a full disk gave 100 retries a second, as the next model found. Only that request is repeated now (`TestContinuousExportEndsOnALocalError`).
