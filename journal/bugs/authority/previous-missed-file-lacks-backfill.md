# A missed amendment of the fourth release prevented the backfill

- **Found by** the model that tested clients and upgrades.
- **How it showed:** the fourth release signed a retirement that was never applied. After the upgrade the roster expired and was renewed. The 9 totals in between stayed `no_roster`.
- **Cause:** the amendment had replaced the center's version in the archive, and a step of version 3 has neither the expiry of its base nor its joins and removals.
- **Fix:** `migrateSteps` derives the members from the intervals in the archived rosters. For the expiry it takes an upper bound, since the center refuses a backfill that starts too early: the amended roster's, or the `live_until_interval` of a removed meter. The bound is exact for a roster of the default validity.
- **Open:** if the amendment has extended a shorter roster, the archive can lack the former expiry: a join records none, and a removal only the latest of all earlier rosters. Nor is a base derived for a step that replaces a missed one, which has cleared the schedule, or that takes effect before a step signed earlier.
- **Test:** `TestMigratedStepsEqualRecordedSteps` and `TestBackfillFollowsMissedAmendmentsOfVersionThree` in `internal/authority`, and the script `previous-missed-file-lacks-backfill`. `TestBackfillFollowsAnExpiryThatVersionThreeHasOverwritten` is expected to fail.

The [chain](../../roster-chain.md) has since closed what was open here.
