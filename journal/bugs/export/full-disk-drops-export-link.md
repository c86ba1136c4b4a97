# A start on a full disk made a killed export repeat its batch

- **Found by** the model that tested [the recovery in place](move-during-export-recovery.md), of which it was a regression.
- **Symptom.** After a kill, a move within the disk and one start without space, 3 of 16 rows were in two files.
- **Cause.** That start removed the link to free space, although the moved file still held it. The index could not be written either, so nothing recorded those rows.
- **Fix.** Only the file's last name is removed.
- **Cost.** None. If another program takes the freed space at once, the batch is still repeated.
- **Test.** The script needs a mount, and fails without the fix. `TestLinkIsRemovedOnlyIfThatFreesSpace` in `internal/center/api/export` covers only the step that frees the space.
