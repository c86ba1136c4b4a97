# A later signed file lacked an unapplied extension

- **Found by** the model that tested rosters, as a lead from the code.
- **How it showed:** a renewal extended an expired roster by 3 days and backfilled the rest. A second file was signed and applied first, and no roster covered those 3 days.
- **Cause:** each signature dropped from the archive the rosters that were no longer in force, although the center lacked one of them.
- **Fix:** the archive also keeps every roster above the center's version.
- **Test:** `TestLaterFileHasAnUnappliedExtensionThatABackfillFollows` in `internal/authority` failed without the fix.
