# A cut-off node with a fast clock called a valid token expired

**Found by** the model that tested files. Clients take status 401 as final, so the export exited.

**Cause.** The expiry was compared with a clock that no majority had confirmed.

**Fix.** Such a node answers 503.

**Cost.** None.

**Test.** `TestCutOffNodeNeitherAcceptsNorExpiresAToken` in `internal/center/api`.
