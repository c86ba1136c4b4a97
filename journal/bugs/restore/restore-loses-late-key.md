# A restore lost a late key

The [log archive](../../log-archive.md) has replaced this fix and its tests. `TestReplayReturnsEveryKindOfState` covers it now.

- **Found by:** the model that tested the center.
- **Symptom:** totals omitted the receipted reports of a dark meter that had uploaded its late key after the backup.
- **Cause:** only the ledger stores a late key, and a fog node deleted its copy when it registered with the restored center.
- **Fix:** the node retains the signed key and uploads it again. That epoch's totals wait until the center lists or refuses it.
- **Still open:** the copy is in memory, so a node that restarts has none.
- **Tests:** `TestLateKeyOutlivesARestore`, `TestRefusedLateKeyBlocksNoTotal`, `scenarios/finds/restore-loses-late-key.py`. `TestLateKeyOutlivesARestoreAndAFogRestart` is expected to fail.
