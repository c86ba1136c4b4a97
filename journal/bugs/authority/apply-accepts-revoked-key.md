# The center accepted a roster with its revoked keys

- **Found by** the model that tested rosters.
- **How it showed:** an operator with an earlier `deployment.yaml` applied a file after `center revoke-keys`. No meter of that neighborhood could start.
- **Cause:** only the operator's client checked the revocation.
- **Fix:** the center refuses a change whose last roster of a neighborhood has revoked keys. A restore still takes such rosters.
- **Cost:** none.
- **Test:** `TestRosterWithRevokedCenterKeysIsAcceptedOnlyWithItsSuccessor` in `internal/center/service`.
