# Three kinds of reset had no backfill

**Found by** the model that tested the backfill. The 14 or 15 totals from the expiry to the reset stayed `no_roster`. The script now has every total published in each case.

| Trigger | Cause | Fix | Test in `internal/authority`, which failed without it |
| --- | --- | --- | --- |
| The reset carries a missed merge | A reset builds on the archive, so it took the uploaded keys for spent | The backfill takes them from the missed rosters, within their lifetime | `TestResetBackfillsTheSourceOfAMissedMerge` |
| It carries an unapplied removal of over a tenth | The same | The backfill accepts the keys that a rotation would accept | `TestResetBackfillsBeforeAnUnappliedRemoval` |
| It is signed again after another change | Its file had only the last roster | The file has every roster from the backfill on | `TestRepeatedResetKeepsItsBackfill` |

**Rejected.** Accepting any key that was uploaded for the source. Only the archived roster bounds the age of such a key.
