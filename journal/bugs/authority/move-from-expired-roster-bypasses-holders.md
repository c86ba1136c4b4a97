# A move out of an expired roster bypassed the rule `holders`

- **Found by** the [random test of the privacy limits](shared-keys-outlast-holder-rule.md#the-random-test).
- **How it showed:** a day after a roster's expiry, a proposal for the destination alone added 45 of its 60 holders. The authority signed that with only the exception `move`. The meters were then listed in both neighborhoods, and the source's committee counted none of them as lost.
- **Cause:** the rule `overlap` took a roster's expiry for the end of its enrollments. Keys last 7 more days, and an extension or a backfill continues the roster.
- **Fix:** a meter joins only if a signed roster or the same proposal removes it from its neighborhood, whose rules then see it leave.
- **Cost:** meters of an expired neighborhood that the center never had need the exception `overlap` as well as `move`.
- **Test:** `TestNoMeterJoinsFromAnExpiredRosterThatStillListsIt` in `internal/authority` failed without the fix.
