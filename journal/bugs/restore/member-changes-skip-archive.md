# Changes of members and backups did not wait for the archive

- **Found by** the model that tested restores.
- **Symptom.** With the archive down, `node replace`, `node drain` and `backup create` succeeded, and a restore dropped their audit records.
- **Cause.** Only `ApplyStream` and the finalization waited.
- **Fix.** A change of members waits before it starts, when its audit record is already committed. A backup is written in any case, because that is when it is needed most, and only its confirmation waits.
- **Cost.** While the archive is down, these commands need `--without-archive`, and the daily backup exits with an error although it is complete.
- **Tests.** `TestChangesOfMembersAndBackupsWaitForTheArchive`.
