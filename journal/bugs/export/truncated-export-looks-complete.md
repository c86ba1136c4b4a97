# An HTTP/1.0 client took a cut-off export for a whole one

**Found by** the model that tested the API. curl exited 0 with 4,423 of 320,000 rows.

**Cause.** HTTP/1.0 ends a body by closing, and the node closed TLS normally.

**Fix.** An aborted HTTP/1 response, and every API connection at shutdown, ends with a TCP reset. Refusing HTTP/1.0 would break the proxies that use it.

**Cost.** None.

**Test.** `TestCutOffExportIsAnErrorWithHTTP10` in `internal/center/api`.
