# On a full disk, the export dropped the link of a file that a reader had open

- **Found by** the model that tested the center.
- **Symptom.** After a kill, a move to another disk during `tail -f`, and one start without space, 3 rows were in two files.
- **Cause.** [That start removes the file's last name](full-disk-drops-export-link.md) to get space for the index, but an open file keeps its blocks.
- **Fix.** The link stays if Linux refuses a write lease, which it does while another descriptor is open. Reserving space for the index would add a write to every batch.
- **Cost.** None. On another system, or a file system without leases, the batch is still repeated.
- **Test.** `TestLinkIsRemovedOnlyIfThatFreesSpace` in `internal/center/api/export`, and the script `open-file-drops-export-link`.
