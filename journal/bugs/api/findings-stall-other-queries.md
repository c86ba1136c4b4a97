# A few requests for `/v1/findings` stalled every other query

- **Found by** the model that tested the stated limits.
- **How it showed:** at 48,000 neighborhoods, 10 such requests delayed another token by 8 s.
- **Cause:** each held the query worker while it waited for the status, so the callers could not share a computation, and each paid for its pause.
- **Fix:** the request takes the worker only to encode.
- **Cost:** none.
- **Test:** `TestFindingsAreComputedBeforeTheWaitForAWorker` in `internal/center/api`.
