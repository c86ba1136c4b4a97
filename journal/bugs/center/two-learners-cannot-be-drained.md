# Two added center nodes that never started blocked each other's `node drain`

- **Found by** the model that tested the center.
- **How it showed:** each drain timed out, and named the other node as unreachable.
- **Cause:** `DrainCenterNode` waited for every other learner, even to remove a node without a vote.
- **Fix:** only the removal of a voter waits.
- **Cost:** none known.
- **Test:** `TestCheckCenterRemoval` in `internal/operator/admin`.
