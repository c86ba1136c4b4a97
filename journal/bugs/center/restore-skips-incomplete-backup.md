# A restore from a directory silently ignored its later, incomplete backups

- **Found by** the model that made the [independent check of history](../../independent-check-history.md).
- **How it showed:** From reading the code. Once a segment is lost before its first backup, each daily run writes only `center.backup.incomplete`.
- **Cause:** `center restore DIRECTORY` opened `center.backup`, which may then be months old.
- **Fix:** The restore refuses such a directory, and names both files.
- **Test:** `TestRestoreDoesNotSkipALaterIncompleteBackup` in `internal/center`.
