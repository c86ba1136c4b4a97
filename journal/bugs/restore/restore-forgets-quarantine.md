# A restore forgot a quarantine

The [log archive](../../log-archive.md) has replaced this fix and its tests. `TestReplayReturnsEveryKindOfState` covers it now.

- **Found by:** the model that tested the center.
- **Symptom:** a meter that was quarantined after the backup spoiled two more totals after the restore.
- **Cause:** only the ledger stores a diagnosis, and a fog node deleted its copy when it registered with the restored center.
- **Fix:** the node retains the record, by roster seed, and continues from it as leader if the center has none for that epoch.
- **Still open:** the next leader has no copy (it restarted, or was a follower that had not read the record), the backup has an older record of that epoch, or the record has a slot that the restored roster lacks.
- **Tests:** `TestQuarantineOutlivesARestore`, `scenarios/finds/restore-forgets-quarantine.py`. `TestQuarantineOutlivesARestoreAndAFogRestart` is expected to fail.
