# A total that is published again before its import gets the backup's feeder (open)

- **Found by** the model that fixed [the drill](bug-drill-holds-provisional-totals.md), as a cost of that fix.
- **Symptom.** Four intervals after a restore, a fog node that still has the reports gets their total published again. Its value, list and signature are the same. Its `settled_at` is new, and its feeder is the backup's.
- **Cause.** Only the export has the grid changes since the backup.
- **Fix.** None. A later import could correct the feeder, but clients of the restored center have then read the row, and a roll-up of it, as final. To wait for an import without limit loses the provisional totals again.
- **Test.** `TestTotalThatIsPublishedBeforeItsImportKeepsItsFeeder` in `internal/center/ledger`, an expected failure.
