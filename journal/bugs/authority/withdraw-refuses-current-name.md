# `roster withdraw` refused a current name

- **Found by** the model that tested the operator's tools.
- **How it showed:** it said that a renamed neighborhood had no waiting change.
- **Cause:** it did not resolve names.
- **Fix:** it resolves them by the topology.
- **Cost:** none.
- **Test:** `TestEveryNameOfANeighborhoodResolves` in `internal/operator/admin`.
