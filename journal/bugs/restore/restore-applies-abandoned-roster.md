# A restore put an abandoned roster in force

**Found by** the model that tested the operator's tools. Every total until the next epoch was withheld.

**Cause.** The restore passed every roster of every file to the ledger, without the rule of `roster apply`, and without the time limit that had refused the roster.

**Fix.** Both use `checkNeeded`. The restore first drops each version that a later file marks as abandoned.

**Cost.** A restore fails if a file is missing between the backup and a later file.

**Test.** `TestRestoreSkipsAnAbandonedRoster` and `TestRestoreRefusesAGapInTheFiles` in `internal/operator/enrollment`.
