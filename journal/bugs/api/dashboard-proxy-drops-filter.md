# The dashboard's proxy dropped a malformed filter

**Found by** the model that tested the API. `neighborhood=elm;east` returned the whole fleet.

**Cause.** `URL.Query` discards what it cannot parse.

**Fix.** The proxy answers 400, as a center node does.

**Cost.** None.

**Test.** `TestLoopbackAddsNoCredentialAndFailsOver` in `internal/center/api/dashboard`.
