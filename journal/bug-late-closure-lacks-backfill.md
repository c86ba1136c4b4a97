# A closure over 7 days after an expiry is backfilled only with an exception (open)

- **Found by** the model that wrote the [backfill before a closure](bug-expired-roster-without-backfill.md).
- **How it shows:** without the exception `closure`, the totals between the expiry and the closure stay `no_roster`. The review says so.
- **Cause:** every holder of the backfill would be a meter that leaves, with its keys, for 7 more days.
- **Why it is not fixed:** those totals need a committee, and an operator who collects that committee can decrypt single readings. Covering the gap by default did exactly that, and was [a bug](bug-extension-bypasses-closure-rule.md).
  Requiring the exception would leave no way to close a neighborhood without that exposure.
- **Test:** `TestClosureWithoutAnExceptionBackfillsTheExpiredRoster` in `internal/authority` is expected to fail.
