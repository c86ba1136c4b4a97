# The extension of an expired roster spent a key of the next epoch

- **Found by** the model that tested the operator's tools. It is a regression of the [extension](expired-roster-cannot-be-extended.md).
- **How it showed:** meters that were dark through a roster with a short `--valid-days` refused the renewed epoch. With all 10 dark, every total was withheld.
- **Cause:** they refused the expired epoch, and signed its unused key for the next one. The extension then spent that key, and the next epoch outlasted its 45 days.
- **Fix:** the authority compares the uploaded keys with those of the roster that it extends. If one repeats, the new epoch ends with that key's lifetime.
  If that would leave under 30 days, or the meter leaves, a backfill epoch replaces the extension. The script now has 10 of 10 meters in every total.
- **Cost:** that epoch is up to 15 days shorter.
- **Test:** `TestExtensionSpendsNoKeyThatTheNextEpochOutlasts` in `internal/authority` failed without the fix.
