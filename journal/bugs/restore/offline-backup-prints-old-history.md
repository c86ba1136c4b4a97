# `center backup-offline` printed the history from before its log replay

- **Found by** a model that read the fix of [old-majority-returns](old-majority-returns.md). It was not shown on real processes.
- **Symptom.** If the first command after a restore was still unapplied on the disk, the newer of two backups could have the lower history, and the manual chose the other.
- **Cause.** The ledger shows only committed state, and the replay never called `Committed`.
- **Fix.** It does.
- **Test.** `TestOfflineBackupCommitsTheReplayedCommands` in `internal/center/consensus`.
