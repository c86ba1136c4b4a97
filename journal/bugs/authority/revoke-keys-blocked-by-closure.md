# `center revoke-keys` demanded the rotation of a closed neighborhood

- **Found by** the model that tested rosters.
- **How it showed:** for 45 days after a closure, the command named the closed neighborhood, which cannot be rotated.
- **Cause:** a closed neighborhood was exempt only from the expiry of its closing roster.
- **Fix:** it is exempt from the closure on. A revoked key still verifies the earlier intervals.
- **Cost:** none known.
- **Test:** `TestNeighborhoodEndsWithItsClosure` in `internal/operator/admin`.
