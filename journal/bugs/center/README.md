# Bugs: center administration and upgrades

| Entry | Bug |
| --- | --- |
| [certificate-rotate-interrupted](certificate-rotate-interrupted.md) | An interrupted `certificate rotate` locked the operator out |
| [concurrent-center-changes](concurrent-center-changes.md) | Overlapping changes of center nodes left a wrong list in every `config.yaml` |
| [concurrent-fog-replacements](concurrent-fog-replacements.md) | Overlapping `node replace` commands chose the same fog number |
| [concurrent-mesh-changes](concurrent-mesh-changes.md) | Of two concurrent `mesh set` commands, one confirmed change could be lost |
| [damaged-segment-has-no-error](damaged-segment-has-no-error.md) | A query of a segment that was damaged on every node got no error message |
| [drain-counts-dead-node](drain-counts-dead-node.md) | `node drain` counted a voter without power as connected, and destroyed the quorum |
| [drain-keeps-only-dead-replica](drain-keeps-only-dead-replica.md) | `node drain` left a mesh with only a dead replica that its meters knew |
| [drain-repeated-skips-handover](drain-repeated-skips-handover.md) | A repeated `node drain` did not wait for the new replica |
| [drain-accepts-isolated-leader](drain-accepts-isolated-leader.md) | A drain finished although no peer could reach the replacement |
| [learners-block-readiness](learners-block-readiness.md) | Center nodes that were added and not started kept every restarted voter unready |
| [odd-cluster-cold-start](odd-cluster-cold-start.md) | After a cold start, 3 or 5 center nodes need every voter (K15, a stated limit) |
| [paused-center-delays-commands](paused-center-delays-commands.md) | A paused center node delayed each operator command by 30 s |
| [paused-center-delays-status](paused-center-delays-status.md) | A paused center node delayed `status` by 16 s, and its drain by 30 s |
| [paused-center-replays-change](paused-center-replays-change.md) | A paused center node applied an abandoned change, and revived a revoked token |
| [readded-fog-node-never-registers](readded-fog-node-never-registers.md) | A running fog node that was added again after a restore never registered |
| [reelected-leader-sends-snapshot](reelected-leader-sends-snapshot.md) | A re-elected leader sent a full snapshot to a healthy follower |
| [replaced-centers-strand-fog](replaced-centers-strand-fog.md) | Replacing every center node cut the running fog nodes off |
| [replaced-segment-stays-damaged](replaced-segment-stays-damaged.md) | A file from a backup did not repair a segment that was damaged on every node |
| [restore-skips-incomplete-backup](restore-skips-incomplete-backup.md) | A restore from a directory silently ignored its later, incomplete backups |
| [revocation-after-interrupted-rotation](revocation-after-interrupted-rotation.md) | After an interrupted `rotate-keys`, `revoke-keys` revoked the keys in use |
| [roster-stops-every-center-node](roster-stops-every-center-node.md) | One `roster apply` stopped every center node for good |
| [secret-cache-stale-center-key](secret-cache-stale-center-key.md) | The secret cache returned secrets of the previous center key |
| [segment-under-another-name](segment-under-another-name.md) | A valid segment under another's name made published totals pending |
| [stopped-fog-misses-new-centers](stopped-fog-misses-new-centers.md) | A fog node that missed the replacement of every center node stayed cut off |
| [timing-edit-diverges-replicas](timing-edit-diverges-replicas.md) | An edited `timing.cutoff` gave one total two final outcomes |
| [two-learners-cannot-be-drained](two-learners-cannot-be-drained.md) | Two added center nodes that never started blocked each other's `node drain` |
| [upgrade-v1-dead-primary](upgrade-v1-dead-primary.md) | The upgrade from format 1 cut off a neighborhood whose primary was dead |
| [upgrade-v1-neighborhood-never-rotates](upgrade-v1-neighborhood-never-rotates.md) | After the upgrade from format 1, a neighborhood with dark meters never got its new epoch |
| [wait-trusts-old-segment-report](wait-trusts-old-segment-report.md) | `status --wait` returned while an erased center node lacked most segments |
| [slow-disk-prevents-election](slow-disk-prevents-election.md) | One slow disk in a bare quorum kept the center from electing a leader |
| [handshakes-starve-totals](handshakes-starve-totals.md) | While TLS handshakes were queued, totals got no worker |
| [ready-node-cannot-reach-leader](ready-node-cannot-reach-leader.md) | A center node that could not send to its peers stayed ready |
| [stale-directory-stops-center](stale-directory-stops-center.md) | `node replace` in an outdated deployment directory stopped the center |
| [refused-fog-node-counts-as-live](refused-fog-node-counts-as-live.md) | A fog node that could not work counted as live |
| [replacement-shrinks-planned-mesh](replacement-shrinks-planned-mesh.md) | A fog node that was replaced between planning and `roster apply` was left out of a new mesh |
| [status-limit-exceeds-message](status-limit-exceeds-message.md) | In a wide outage, `status` failed with "no center node answers" |
| [closed-mesh-blocks-restart](closed-mesh-blocks-restart.md) | A mesh whose neighborhoods were closed blocked `node restart` |
| [status-misstates-repair-pause](status-misstates-repair-pause.md) | `status` reported a pause of repairs that did not exist |
| [replace-adds-no-node](replace-adds-no-node.md) | `node replace` of a center node succeeded without adding one |
| [stale-directory-overwrites-fog-node](stale-directory-overwrites-fog-node.md) | `node add` from an outdated deployment directory overwrote a running fog node |
| [drain-leaves-disconnected-voters](drain-leaves-disconnected-voters.md) | The drain of the leader left two voters that could not reach each other |
| [foreign-fog-node-counts-as-live](foreign-fog-node-counts-as-live.md) | A fog node of another bootstrap counted as live |
| [hung-leader-resigns-late](hung-leader-resigns-late.md) | A leader with a hung disk and one broken link stopped the center for 52 s |
