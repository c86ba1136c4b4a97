# The export repeated rows if it was killed and its day file was then moved away

- **Found by** the model that fixed [the full disk](full-disk-then-move.md), as the case that its fix left.
- **How it showed:** the present and the moved files repeated 3 of 63 outcomes, without a warning.
- **Cause:** a day file and its index change one after the other. After a kill between the two, only the file shows which rows of the batch it has.
- **Fix:** the export keeps a hard link to the file from before an append until the index is written. If the next start finds the link without the file, it indexes the link's rows as moved.
  A move to another disk is a copy and an unlink, so the link shows its rows too. Without an index the link is ignored, because deleting the index is how a user exports a day again.
  Each row is now one write, where a buffer had cut rows at every 4 KiB. A failed fsync now leaves one byte of its batch, and no row that the index lacks; no test injects that fault.

| Alternative, not built | Why not |
| --- | --- |
| Write the index first | The duplicate becomes a gap. |
| Hide the file under another name during the append | After a crash, `backup import export/*.jsonl` would silently lack a day. |
| Record the intent, and refuse to start without the file | It needs an operator, and the export stops meanwhile. |

- **Cost:** a link and an unlink for each day in a batch, one write for each row, and one more index write each day. None was timed. After a crash, moving the file frees its space only once the export has reached the center again.
- **Limits:** a file system without hard links keeps the earlier behavior. A kill within a write can still leave half a line in the moved file; that row is exported again whole.
- **Test:** `TestMoveAfterAKilledExportRepeatsNoRow` in `internal/center/api/export`, whose five cases with a move fail without the link. It now runs the real append up to the index.
  Its earlier form put back the old index and cursor after a complete append, a state that a kill no longer leaves. `scenarios/finds/killed-export-then-move.py` uses SIGKILL, and now repeats no row.
