# A restore as root left a node that could not start

**Found by** the model that tested recovery. `backup-offline` as root could break the node too.

**Cause.** Both opened the database for writing as the caller.

**Fix.** `backup-offline` opens it read-only. `restore` and `bootstrap` refuse to run as root in another user's directory.

**Cost.** None.

**Test.** `TestRootIsRefusedInTheDirectoryOfAnotherUser` in `cmd/fogsum`, and `TestOfflineBackupHasEveryConfirmedCommand` in `internal/center/consensus`.
