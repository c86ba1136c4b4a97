# An offline backup lacked a confirmed roster

**Found by** the model that tested the operator's tools. After SIGKILL of all nodes, the restored center lacked a rotation, and published nothing in the new epoch.

**Cause.** Applying is not synced, and `BackupOffline` copied only the state machine.

**Fix.** It applies the rest of the log to a batch that it never commits, and copies that. The commit index is not synced either, so it takes every entry, as the node would if elected.
One disk cannot show that its node lagged. The command prints the log position, and the best of a majority has every confirmed command.

The first version wrote nothing if an entry could not be applied, as a tester found, which is when the backup is needed most. It now keeps the state before that entry, and fails.

**Cost.** A backup can have a command whose caller got a timeout.

**Test.** `TestOfflineBackupHasEveryConfirmedCommand` and `TestOfflineBackupEndsBeforeAnEntryThatCannotBeApplied` in `internal/center/consensus`.
