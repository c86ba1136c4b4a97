# The cancellation of an expired neighborhood's closure had no backfill

- **Found by** the model that tested the backfill.
- **How it showed:** the 11 totals from the expiry to the cancellation stayed `no_roster`, although every meter stayed.
- **Cause:** the authority, `roster apply` and the ledger each looked for the gap after the latest roster, which was the closure.
- **Fix:** the authority and the ledger ignore a closure that the new epoch supersedes. `roster apply` skips only the backfill of a reset. The script now has only complete totals.
- **Test:** `TestCancellationOfAClosureBackfillsTheExpiredRoster` in `internal/authority` failed without the fix.
