# Bugs: backup and restore

| Entry | Bug |
| --- | --- |
| [archive-follows-second-bootstrap](archive-follows-second-bootstrap.md) | The archive followed a second bootstrap |
| [archive-full-disk-reports-current](archive-full-disk-reports-current.md) | An archive without room for the history read "current" |
| [archive-trusts-failed-fsync](archive-trusts-failed-fsync.md) | A restarted archive relied on a write whose fsync had failed |
| [backup-offline-needs-writable-disk](backup-offline-needs-writable-disk.md) | `backup-offline` failed on a read-only disk |
| [center-without-archive-looks-healthy](center-without-archive-looks-healthy.md) | The three losses of a center without an archive |
| [copy-backlog-repeats-pages](copy-backlog-repeats-pages.md) | A backlog of outcome copies crossed the backhaul once for each exchange |
| [dismissed-hold-skips-copies](dismissed-hold-skips-copies.md) | A restore lost the late totals of a dismissed hold |
| [drain-after-restore-fails](drain-after-restore-fails.md) | A drain that a restore had undone could not be repeated |
| [drill-holds-provisional-totals](drill-holds-provisional-totals.md) | A restore lost every provisional total |
| [empty-majority-resumes](empty-majority-resumes.md) | A center whose disks were mostly empty resumed from a survivor that lagged |
| [followers-delete-before-copy](followers-delete-before-copy.md) | A published total existed only at the center and on one fog disk |
| [held-totals-coverage-100](held-totals-coverage-100.md) | A held total had `enrolled_count` 0 |
| [history-set-shortens-retention](history-set-shortens-retention.md) | `history set` undid a concurrent change of the retention |
| [import-changes-rollup-outside-hold](import-changes-rollup-outside-hold.md) | An import changed a final roll-up outside the hold |
| [import-drops-missing-meters](import-drops-missing-meters.md) | An imported withheld row lost its missing meters |
| [incomplete-archive-reports-current](incomplete-archive-reports-current.md) | An archive without a lost segment read "current" |
| [late-import-keeps-backup-feeder](late-import-keeps-backup-feeder.md) | A total that is published again before its import gets the backup's feeder (partly open) |
| [member-changes-skip-archive](member-changes-skip-archive.md) | Changes of members and backups did not wait for the archive |
| [offline-backup-lacks-applied-roster](offline-backup-lacks-applied-roster.md) | An offline backup lacked a confirmed roster |
| [offline-backup-prefers-stale-node](offline-backup-prefers-stale-node.md) | The rule for choosing an offline backup selected a disk from before a restore |
| [offline-backup-prints-old-history](offline-backup-prints-old-history.md) | `center backup-offline` printed the history from before its log replay |
| [old-backup-refuses-rosters](old-backup-refuses-rosters.md) | A restore refused rosters that had taken effect over 7 days before the stop |
| [old-hold-has-final-rollups](old-hold-has-final-rollups.md) | Roll-ups were final inside a hold that an earlier release had begun |
| [old-majority-returns](old-majority-returns.md) | Machines that a restore had left out formed a second center |
| [repeated-restore-keeps-cursors](repeated-restore-keeps-cursors.md) | A repeated restore kept feed cursors valid |
| [restarted-fog-skips-copies](restarted-fog-skips-copies.md) | A restarted fog node never fetched the outcome copies that it had missed |
| [restore-after-two-replacements](restore-after-two-replacements.md) | After a restore, `node replace` advised using `node replace` |
| [restore-applies-abandoned-roster](restore-applies-abandoned-roster.md) | A restore put an abandoned roster in force |
| [restore-applies-superseded-merge](restore-applies-superseded-merge.md) | A restore applied a merge that a reset had superseded |
| [restore-archive-refuses-rosters](restore-archive-refuses-rosters.md) | An archive took no `--rosters` |
| [restore-as-root](restore-as-root.md) | A restore as root left a node that could not start |
| [restore-deletes-receipted-reports](restore-deletes-receipted-reports.md) | A restore that lacked a move made its replicas delete receipted reports |
| [restore-disables-self-repair](restore-disables-self-repair.md) | A restored center never replaced the replicas of a mesh whose totals it had imported |
| [restore-drops-revoked-roster](restore-drops-revoked-roster.md) | A restore across a reset lost the totals of the revoked epoch |
| [restore-forgets-quarantine](restore-forgets-quarantine.md) | A restore forgot a quarantine |
| [restore-holds-future-intervals](restore-holds-future-intervals.md) | Fast clocks at a restore held future intervals |
| [restore-keeps-generation](restore-keeps-generation.md) | After 1 restore in 256, no meter synced |
| [restore-loses-late-key](restore-loses-late-key.md) | A restore lost a late key |
| [restore-loses-unexported-totals](restore-loses-unexported-totals.md) | A restore lost the totals that were published after the last export |
| [restore-needs-every-center](restore-needs-every-center.md) | A restored center of six had no quorum with one machine gone |
| [restore-no-fallback-across-generations](restore-no-fallback-across-generations.md) | An unreadable snapshot failed a restore without a remedy |
| [restore-orders-reset-by-version](restore-orders-reset-by-version.md) | A restore refused the files from before and after a reset |
| [restore-refuses-newer-replica](restore-refuses-newer-replica.md) | A restore refused a newer fog node, and one row ended the import |
| [restore-refuses-superseded-roster](restore-refuses-superseded-roster.md) | A restore refused a file with a superseded roster |
| [restore-revives-old-cluster](restore-revives-old-cluster.md) | The empty nodes of a restore gave the old cluster a quorum |
| [restore-revives-revoked-closure](restore-revives-revoked-closure.md) | A restore put a revoked closure in force |
| [restore-revives-split](restore-revives-split.md) | A restore recreated a discarded split |
| [restore-seals-second-set](restore-seals-second-set.md) | A total that was being recovered when the center was lost was never published |
| [restore-signs-with-revoked-key](restore-signs-with-revoked-key.md) | A restored center signed totals with a revoked key |
| [restore-skips-copy-backfill](restore-skips-copy-backfill.md) | A fog node that was cut off across a restore never fetched the copies that it had missed |
| [restore-stop-time](restore-stop-time.md) | Too early a `--stopped-at` gave a total a second outcome |
| [restore-without-drill](restore-without-drill.md) | A rehearsal without `--drill` stopped the center in service |
| [restore-wrong-mesh-number](restore-wrong-mesh-number.md) | A restore put a new neighborhood into another substation's mesh |
| [rollup-final-before-import](rollup-final-before-import.md) | A feeder's roll-up was final before the import had moved a neighborhood to it |
| [second-bootstrap-overwrites-backup](second-bootstrap-overwrites-backup.md) | After a second bootstrap, the next backup replaced the only one |
| [second-late-key-after-restore](second-late-key-after-restore.md) | A restore could give a slot a second late key, which holders ignored |
| [second-restore-refuses-fog](second-restore-refuses-fog.md) | After two restores, one under a wrong clock, the center refused its fog nodes |
| [segment-damaged-everywhere](segment-damaged-everywhere.md) | Copies with damage in different blocks were not merged |
| [segment-footer-bit-crashes-node](segment-footer-bit-crashes-node.md) | One bit of a segment's footer stopped a node at every start |
| [segment-import-changes-feeder](segment-import-changes-feeder.md) | Totals from later segments got the backup's feeder |
| [short-archive](short-archive.md) | An archive that had lost its end passed for an older one |
| [until-erases-audit-log](until-erases-audit-log.md) | `--until` before a finalization erased the audit log |
| [until-fails-after-new-mesh](until-fails-after-new-mesh.md) | `--until` failed if an undone move had created a mesh |
| [until-keeps-wrong-feeder](until-keeps-wrong-feeder.md) | `--until` kept a wrong feeder if a fog node had a later total |
| [until-names-wrong-generation](until-names-wrong-generation.md) | `--until` silently took another generation's entry |
| [until-refuses-earlier-generation](until-refuses-earlier-generation.md) | A generation could not be restored once an older backup had followed it |
| [version-4-backup-refuses-rosters](version-4-backup-refuses-rosters.md) | A backup from before a finalization refused later rosters |
