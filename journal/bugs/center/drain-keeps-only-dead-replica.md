# `node drain` left a mesh with only a dead replica that its meters knew

- **Found by** the model that tested the operator's tools.
- **How it showed:** with fog-2 dead, fog-0 and fog-1 were replaced and drained within one interval. No meter learned the new route, and every later total was withheld.
- **Cause:** the guard counted a kept replica whatever its state, and took three intervals of the wall clock as proof that the meters had a route.
- **Fix:** if a known replica runs, a running one must remain. The three intervals count only as far as the neighborhood's reports have arrived. `mesh set` and `neighborhood update` share the guard.
- **Cost:** `NeighborhoodStatus` has the new field `passed_before`. Replacing every replica of an open neighborhood without reports needs `--force`.
- **Test:** `TestRoutabilityNeedsARunningReplicaAndReports` in `internal/operator/admin`.
