# A restore refused a file with a superseded roster

**Found by** the model that tested the operator's tools. `roster apply` had accepted the file, and the restore had to omit all of it.

**Cause.** The ledger skips only a roster whose signature it has stored, and a superseded one was never stored.

**Fix.** The restore reads the versions of its backup, and skips what `roster apply` skips.

**Cost.** None.

**Test.** `TestRestoreSkipsARosterThatItsBackupHasPassed` in `internal/operator/enrollment`.
