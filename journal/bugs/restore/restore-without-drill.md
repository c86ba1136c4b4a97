# A rehearsal without `--drill` stopped the center in service

- **Found by** the model that read the journal for unlisted faults.
- **Symptom.** The restored center took over each fog node and archive that reached it, and the archive then stopped the real center for good.
- **Cause.** Nothing checked that the previous center had stopped.
- **Fix.** The restore asks every address that its source and its configuration know, and fails if one has a leader or a majority runs. The restored node asks again at its first start, in case the restore ran on a machine that reaches none. A refusal there is stored, so that a restart during a brief outage does not pass.
- **Limit.** If neither machine reaches the center in service while its fog nodes reach both, that looks like a lost site. Fog nodes cannot decide it, because a center that only the operator has lost must be replaceable.
- **A bug in the fix.** A shadowed error variable let a restore that failed after its replay keep its partial state. A later test found it.
- **Cost.** Up to 3 s in the restore, and again at the first start, if the old addresses drop packets.
- **Tests.** `TestRestoreWithoutDrillReplacesNoCenterInService`, `TestRestoreThatFailsAfterItsReplayLeavesNoNode`, `TestBackupAndFogCopiesReturnLostSegmentsAndAQuarantine`.
