# A mesh whose neighborhoods were closed blocked `node restart`

- **Found by** the model that tested the operator's tools.
- **How it showed:** the restart timed out on a failed replica, while `status` showed no cause.
- **Cause:** the repair and the status skip such a mesh, but its count of neighborhoods included the closed ones.
- **Fix:** the count uses the rule of the status.
- **Cost:** `neighborhood_count` of `mesh list --json` omits a closed neighborhood once its totals are final.
- **Test:** `TestMeshCountsAClosedNeighborhoodOnlyUntilItsTotalsAreFinal` in `internal/center/service`.
