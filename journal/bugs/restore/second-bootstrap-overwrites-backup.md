# After a second bootstrap, the next backup replaced the only one

- **Found by** the model that tested restores.
- **Symptom.** The center's disks were emptied and bootstrapped again by mistake. The next `backup create DIRECTORY/` replaced `center.backup`, and a restore had 0 of 13 totals.
- **Cause.** A backup counted as continued if the cluster ID was equal and the index not lower. A bootstrap derives that ID from the node numbers, and the empty center committed an entry for each retry of a fog node that it did not know.
- **Fix.** The first accepted command stores a random bootstrap ID, which a restore keeps. A backup replaces only one with the same deployment and ID and no higher count of outcomes or changes. The same rule now covers `backup create FILE` and an `.incomplete` snapshot, which were overwritten without any check. A restore refuses a directory whose latest backup has no outcome beside a `previous-` one. An unknown fog node's request commits nothing.
- **Earlier data.** A ledger from before cluster version 6 keeps the ID 0 for good, which no new bootstrap has. Assigning it one at the finalization would have needed a rule for which ID may follow 0. The counters separate two bootstraps of an earlier release.
- **Wrong guess.** The ID was first drawn in the ledger's `EncodeCommand`. The simulation shares that code, so `TestSeedReplaysExactly` failed, and the node draws it now.
- **Cost.** `backup create FILE` reads the file that it replaces.
- **Tests.** `TestBackupOfASecondBootstrapReplacesNoBackup`, `TestRestoreSequence`.
