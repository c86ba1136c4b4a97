# A reset enrolled the meters of a merge twice

- **Found by** the model that fixed the [restore of a superseded merge](../restore/restore-applies-superseded-merge.md), when it applied both orders.
- **How it showed:** a merge was signed, a later reset was signed under a new certificate, and both were applied in that order. From the merge to the reset, its meters were in both neighborhoods. Under one certificate the center refused the reset.
- **Cause:** the reset was planned while the source was open, and closed it at its own time. That revoked the merge's closure, but not the destination's epoch.
- **Fix:** `roster apply` and a restore skip a reset's closure if the center has got an earlier one since the reset was planned.
- **Test:** `TestRestoreFollowsTheOrderOfAMergeAndAReset` in `internal/authority` failed without the fix.
