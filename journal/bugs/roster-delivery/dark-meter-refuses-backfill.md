# A meter that first saw a backfill epoch after its end refused it

- **Found by** the model that tested the operator's tools.
- **How it showed:** 2 of 10 meters were dark from a late renewal until its epoch began. They dropped their readings, and 14 totals stayed `dropout`.
- **Cause:** the backfill expired when the next epoch began, and a meter takes no slot in an expired roster.
- **Fix:** it expires one retention period later. The next epoch supersedes it as before.
- **Cost:** the backfill counts as live for 7 more days in the rules `overlap` and `holders`.
- **Test:** `requireBackfill` in `internal/authority` requires that expiry. `TestRenewalAfterTheDefaultValidityLeavesNoIntervalWithoutARoster` failed without the fix.
