# The rule for choosing an offline backup selected a disk from before a restore

- **Found by** the fourth model that tested the center.
- **Symptom.** A machine that was absent during a restore had term 15, and the current one term 3. Restoring "the highest term" lost a confirmed rotation.
- **Cause.** A restore restarts the terms.
- **Fix.** `backup-offline` also prints the ledger's history, which rises with each restore, and is compared first.
- **Cost.** None.
- **Test.** `TestOfflineBackupOfARestoredNodeHasAHigherHistory` in `internal/center`.
