# A total that is published again before its import gets the backup's feeder (partly open)

A restore from the [log archive](../../log-archive.md) has every change of a feeder, so this remains only for a backup file.

- **Found by** the model that fixed [the drill](drill-holds-provisional-totals.md), as a cost of that fix.
- **Symptom.** Four intervals after a restore, a fog node that still has the reports gets their total published again. Its value, list and signature are the same. Its `settled_at` is new, and its feeder is the backup's.
- **Cause.** Only the export had the grid changes since the backup.
- **Fix.** [Fog nodes return each outcome](restore-loses-unexported-totals.md) with its feeder and `settled_at` as soon as they connect, so a late operator no longer causes it.
- **What remains.** Every node with the copy stays down for four intervals while a replica that missed the settlement runs, or until the hold is dismissed. No fix exists for that.
  The restored center then has the same input as if the old one had never settled the total, in which case it must publish it. A later correction would change a row, and a roll-up, that clients have read as final.
- **Rejected without building it:** waiting until every replica has returned its copies. A substation that the same disaster destroyed would then block the mesh's unsettled totals,
  which are lost after 7 days. That is worse than an old feeder, which the operator avoids by repeating the grid changes, as the restore's procedure says.
- **Considered again, without building it:** sending each replica the sites, so that the one with the reports could supply the feeder. Its earlier copies already do that, because an imported site lasts until the next outcome.
  What is left is a change that this replica has not seen. If it was cut off from the center by then, no running machine has the change, whatever the protocol.
  After a dismissal the copy has the right feeder, but that feeder's roll-up is final without it, so one of two final answers must change.
- **Test.** `TestRestoreKeepsATotalThatNobodyExported` in `internal/center/ledger` and `TestOfflineBackupRestoresTheCenter` compare both fields. `TestTotalThatIsPublishedBeforeItsImportKeepsItsFeeder` shows the rest, as an expected failure.
