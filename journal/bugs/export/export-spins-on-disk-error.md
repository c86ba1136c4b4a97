# With a full disk the export retried without delay

- **Found by** the third model that tested the input fixes. It was a regression of [another fix](export-exits-after-rewind.md).
- **Symptom.** About 100 retries a second, each logged as "cannot reach the center".
- **Cause.** It repeated a pass after any error that was no refusal of the center, so also after a local one.
- **Fix.** Only the request for the deployment is repeated.
- **Cost.** None.
- **Test.** `TestContinuousExportEndsOnALocalError` in `internal/center/api/export`, which fails without the fix.
