# `--until` kept a wrong feeder if a fog node had a later total

- **Found by** the model that tested restores.
- **Symptom.** With a copy of the archive that lacked the last total, the restored center went on publishing under the feeder that it was to undo.
- **Cause.** An imported site lasts until the next outcome, which suits a backup file, and there was none yet.
- **Fix.** The ledger records that its restore has undone changes, and a copy's site then applies only to its own interval. Consecutive copies extend one entry.
- **Limit.** That changes the effect of a command, so it needs cluster version 6.
- **Rejected.** A fixed entry at the end of the hold, which needs no version: the totals up to it would still be wrong, and it would override an operator's change.
- **Tests.** `TestUntilUndoesAFeederThatLaterCopiesHave`.
