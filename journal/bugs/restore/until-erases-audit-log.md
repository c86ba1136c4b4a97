# `--until` before a finalization erased the audit log

- **Found by** the model that tested restores.
- **Symptom.** The center was back at cluster version 4, without any later audit record or one of the restore.
- **Cause.** The ledger had the version of the entry, under which it skips audit records.
- **Fix.** The restore first raises it to the highest version of the archive's later states.
- **Tests.** `TestRestoreUndoesNoFinalization`.
