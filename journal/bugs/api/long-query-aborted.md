# A query that computed for 90 s was aborted over HTTP/2

**Found by** the model that tested the API. A fleet roll-up ended with `INTERNAL_ERROR`.

**Cause.** With HTTP/2 a write deadline resets the stream even while nothing is written.

**Fix.** The deadline is set only for each write.

**Cost.** One flush for each 256 KiB.

**Test.** `TestCallHoldsAWorkerOrADeadlineButNeverBoth` in `internal/center/api`.
