# The export repeated rows if its full disk was freed by moving the day file away

- **Found by** the model that tested the clients.
- **How it showed:** the files repeated 15 of 24 outcomes, and the moved one ended in half a line.
- **Cause:** the export exited in the middle of a batch, which the day's index did not list yet. Once the file is gone, only the index says what it had.
- **Fix:** a failed write of the rows or of the index truncates the file to its previous size. A failed fsync leaves one byte more, because the excess length makes the next start replace the file.
- **A killed export** cannot truncate, and had [its own bug](killed-export-then-move.md).
- **Test:** `TestFailedAppendLeavesTheDayFileUnchanged` in `internal/center/api/export`, which fails without the fix. The finder's script, on a full tmpfs, now repeats no row.
