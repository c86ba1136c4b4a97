# A backfill enrolled a meter in two neighborhoods

- **Found by** the model that tested the last fixes of rosters.
- **Symptom.** After a missed move into a neighborhood that then expired, the meter reported there while its source still listed it. The source lost 9 totals.
- **Cause.** The [backfill after a missed file](missed-file-prevents-backfill.md) took its members from the archive, which has the abandoned joins.
- **Fix.** It omits the meters that joined after the version that the center has.
- **Cost.** A meter whose move out of the expired neighborhood was missed was in no total of the backfill, until a [later fix](expired-roster-without-backfill.md).
- **Test.** `TestBackfillListsNoMeterOfAMissedMove` in `internal/authority`, which fails without the fix.
