# A scheduled closure blocked `center revoke-keys`

- **Found by** the model that tested the operator's tools.
- **How it showed:** after a merge 40 days ahead and a rotation of the center's keys, `revoke-keys` asked for a rotation that the authority refused.
- **Cause:** the latest roster selects the signing key, and `roster rotate --all` skipped a neighborhood whose latest roster is a closure.
- **Fix:** it signs a scheduled closure again if that has earlier center keys. The script now revokes them.
- **Test:** `TestRotationGivesAScheduledClosureTheCurrentCenterKeys` in `internal/authority` failed without the fix.
