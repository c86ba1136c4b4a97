# A backfill's holders kept their keys after the rule `holders` had released them

- **Found by** the model that tested the backfill, as a lead from the code.
- **How it showed:** 20 days after a merge with a backfill, the authority signed the retirement of 7 of its holders in the destination without an exception. They still had the backfill's keys.
- **Cause:** the archive kept that committee only in the source, and only until 7 days after the backfill's own expiry. Its keys stay in use through the epoch that shares them, also within one neighborhood.
- **Fix:** a backfill's committee counts for the 45 days of its keys, and 7 more. A destination that has enough of those keys to expose it records it too. With fewer, the source already counts those holders as lost.
- **Cost:** after a short `--valid-days`, the rule protects that committee for longer than its keys exist. In the destination, its holders that never arrived count as lost.
- **Test:** `TestBackfillHoldersCountForTheLifetimeOfTheirKeys` in `internal/authority` failed without the fix.
