# The export repeated rows if its full disk was freed by moving the day file away

- **Found by** the model that tested the clients.
- **How it showed:** the files repeated 15 of 24 outcomes, and the moved one ended in half a line.
- **Cause:** the export exited in the middle of a batch, which the day's index did not list yet. Once the file is gone, only the index says what it had.
- **Fix:** a failed write of the rows or of the index truncates the file to its previous size. A failed fsync does not, because the excess length makes the next start replace the file.
- **What remains:** a killed export cannot truncate. If its file is moved before the next start, nothing shows whether it had the last batch, which is then exported again. `TestMoveAfterAKilledExportRepeatsNoRow` is expected to fail.
- **Test:** `TestFailedAppendLeavesTheDayFileUnchanged` in `internal/center/api/export`, which fails without the fix. The finder's script, on a full tmpfs, now repeats no row.
