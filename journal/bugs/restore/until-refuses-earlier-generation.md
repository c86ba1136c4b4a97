# A generation could not be restored once an older backup had followed it

- **Found by** the model that tested restores.
- **Symptom.** `--until` was refused for a wrong stop time or a missing roster, or dropped that generation's later audit records.
- **Cause.** The restore took the archive's last state to contain all earlier ones.
- **Fix.** It keeps the last state of each generation open, and takes the stop, the history, outcomes and audit records from all. A roster counts as kept once it is stored, whatever follows it.
- **Cost.** One scratch database for each later generation, where there was one in all.
- **Tests.** `TestUntilRestoresAGenerationThatAnOlderBackupHasFollowed`.
