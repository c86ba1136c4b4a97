# A backup from before a finalization refused later rosters

- **Found by** the model that tested restores.
- **Symptom.** A signed file with reactive energy failed with "needs cluster version 5", so its totals were lost.
- **Cause.** The restored ledger kept the version of its backup.
- **Fix.** When a restored roster is rejected only for the version, the restore raises the ledger to the version that the rejection names, and repeats it. Audit records of a later segment raise it to 5. It goes no higher than its input proves, because a fog node may not support more.
- **Tests.** `TestRestoreUndoesNoFinalization`.
