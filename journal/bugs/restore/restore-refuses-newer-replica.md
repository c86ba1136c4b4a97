# A restore refused a newer fog node, and one row ended the import

**Found by** the model that tested recovery. A whole signed file was unusable, and one row of its neighborhood kept all later rows and files from being imported.

**Cause.** A placement had only the numbers of its replicas. The import stopped at the first refused request or malformed line.

**Fix.** The placement has the definitions of its fog nodes, and the restore adds those that are newer than its backup. Other unknown replicas are omitted, also by `roster apply`.
The import bisects a refused request, reads on after a malformed line, and fails at the end with the skipped rows.

**Cost.** About two more requests for each refused row.

**Test.** `TestRestoreAcceptsAReplicaThatItsBackupLacks` and `TestApplyOmitsAReplicaThatWasRemovedAfterPlanning` in `internal/operator/enrollment`. `TestImportTakesEveryValidRow` in `internal/operator/admin`.
