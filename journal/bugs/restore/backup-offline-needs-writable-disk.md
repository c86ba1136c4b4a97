# `backup-offline` failed on a read-only disk

- **Found by** the model that tested disk faults.
- **Symptom.** `open .../LOCK: read-only file system`, on the disks for which the command is meant.
- **Cause.** Pebble opens its lock file for writing, also with `ReadOnly`.
- **Fix.** If that is refused, a read-only database takes a read lock, which still conflicts with a running node.
- **Cost.** None.
- **Tests.** `TestOfflineBackupReadsAReadOnlyDisk`.
