# An unreadable snapshot failed a restore without a remedy

- **Found by** the model that tested restores again, after the release.
- **Symptom.** A read error of the latest snapshot ended the restore, as did damage in a generation's only one. `backup list` reported neither.
- **Cause.** Only a wrong checksum led to an earlier snapshot, and only within the generation.
- **Fix.** Any snapshot that fails its verification does. Without one, the error names the `--until` of the previous generation. That stays the operator's choice, because it drops confirmed changes. `backup list` verifies each snapshot.
- **Tests.** `TestUntilRestoresAGenerationThatAnOlderBackupHasFollowed`.
