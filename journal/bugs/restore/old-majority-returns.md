# Machines that a restore had left out formed a second center

An archive now stops the old nodes that it reaches: see the [log archive](../../log-archive.md).

- **Found by** the fourth model that tested the center. `f674837` has it too.
- **Symptom.** One node of four was restored alone. The other three booted later with their disks, and elected a leader. When the restored node restarted, the fog nodes failed over to them and stayed. That center published 22 totals, of which the restored one never got 14.
- **Cause.** A fog node accepted any center with a valid certificate.
- **Fix.** A fog node stores the history of the center's responses, which rises with each restore, and sends it in each request. A center with a lower history refuses the request before it applies anything. It ignores a history from the future, and one that [precedes its own restore](second-restore-refuses-fog.md).
- **Cost.** One field in each request and response. Once fog nodes have reached a restored center, going back to the old disks takes `backup-offline` and another restore.
- **Still open.** The old nodes answer queries from their old state, also for tokens that the restore revoked, and serve a fog node that has never reached the restored center. Until they hear from either, their input is that of a cold start with one node absent, which must succeed. A fog node's claim cannot stop them, because one malicious fog node could then stop the real center.
- **Tests.** `TestSupersededCenterRefusesAFogNodeOfTheRestoredOne` in `internal/center`, and `TestPoolNeverReturnsToASupersededCenter` in `internal/fog`. Both fail without the fix. `TestMajorityThatARestoreLeftOutElectsNoLeader` is expected to fail.
