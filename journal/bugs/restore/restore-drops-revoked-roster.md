# A restore across a reset lost the totals of the revoked epoch

- **Found by** a model that read the center's code. It was shown on the ledger, not on real processes.
- **Symptom.** The fog nodes' copies of those totals failed with "the included list does not match its hash". Without an export they stayed held.
- **Cause.** A reset keeps a revoked roster only if the ledger has used it, and the backup preceded its first total.
- **Fix.** It also keeps one that starts before both the reset and the old center's stop. The restore needs that roster, in its backup or in `--rosters`.
- **Test.** `TestRestoreAcrossAResetImportsTheCopiesOfTheRevokedEpoch` in `internal/center/ledger`.
