# Machines that a restore had left out formed a second center

An archive now stops the old nodes that it reaches: see the [log archive](../../log-archive.md).

- **Found by** the fourth model that tested the center. `f674837` has it too.
- **Symptom.** One node of four was restored alone. The other three booted later with their disks, and elected a leader. When the restored node restarted, the fog nodes failed over to them and stayed. That center published 22 totals, of which the restored one never got 14.
- **Cause.** A fog node accepted any center with a valid certificate.
- **Fix.** A fog node stores the history of the center's responses, which rises with each restore, and sends it in each request. A center with a lower history refuses the request before it applies anything. It ignores a history from the future, and one that [precedes its own restore](second-restore-refuses-fog.md).
- **Cost.** One field in each request and response. Once fog nodes have reached a restored center, going back to the old disks takes `backup-offline` and another restore.
- **Tests.** `TestSupersededCenterRefusesAFogNodeOfTheRestoredOne` in `internal/center`, and `TestPoolNeverReturnsToASupersededCenter` in `internal/fog`. Both fail without the fix.

## The API

The old nodes still answered queries from their old state, also for tokens that the restore had revoked. Their disks are those of a cold start with one node absent, which must succeed, and one fog node's claim must not stop a center.

- **Fix.** The fleet is the missing input. After a start, or after 25 s without being current, a node's API waits until an archive has reported, or over half of the registered fog nodes have had a request accepted. A request with a later history no longer counts as a contact. Claims of over half close the gate again.
- **Exemptions.** A drill, a restore before `serving`, a center without registered fog nodes, and one without an archive or standby addresses whose members all state its history. One claim ends an exemption.
- **Rejected.** Without the last exemption, a center whose fleet is stopped could never show its history again, unless its operator started an archive. Raft's `Connected` cannot show that a member is present, because the restored node connects too.
- **Cost.** One field between center nodes, and a pass over the fog nodes each second. After an outage the API waits for the next report of the archive, or else up to one poll of the fleet. With the archive down and half of the fleet silent, it answers 503 until either returns. Totals never wait.
- **Still open.** The last exemption lets a whole old center answer while no fog node calls it (`old-center-returns`). An old majority also accepts operators' commands, which must work while the fleet is down, and serves a fog node that has never reached the restored center.
- **Tests.** `TestMajorityThatARestoreLeftOutAnswersNoQuery`, `TestColdStartWithoutAMemberWaitsForMostFogNodesOrTheArchive` and `TestStartGateFollowsItsEvidence`. The first replaces an expected failure that required the old majority to elect no leader, which no fix can give. `TestWholeCenterThatARestoreLeftOutAnswersNoQuery` is expected to fail.
