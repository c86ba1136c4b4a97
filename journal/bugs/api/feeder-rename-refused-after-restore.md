# A feeder's rename could not be repeated after a restore

- **Found by** the model that tested the clients.
- **Symptom.** Returned totals had the new name, and the backup lacked the rename. `feeder rename` took that name for another feeder's, so the rating stayed with the former name.
- **Cause.** Nothing in a returned total says whether its feeder was renamed or its neighborhood was moved.
- **Fix.** The operator knows. If the new name has no record, and its first neighborhood came from the renamed feeder, the command joins both at once. It asks first if a neighborhood has stayed on the former name, because that may be a split, or a neighborhood that returned no total.
- **Cost.** The command still refuses if a neighborhood began under the new name. That name then needs its own rating.
- **Test.** `TestFeederRenameChangesNoSite` in `internal/operator/admin`.
