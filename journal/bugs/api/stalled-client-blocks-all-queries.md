# Two stalled clients blocked every query of a node for 60 s

**Found by** the model that tested the API. They polled `/v1/findings` on the connection of an export.

**Cause.** The header was flushed while the request held a worker.

**Fix.** The header goes through the same write as the body, which releases the worker.

**Cost.** None.

**Test.** `TestCallHoldsAWorkerOrADeadlineButNeverBoth` in `internal/center/api`.
