# Two ways to lose sealed history

[independent-check-history](independent-check-history.md) found both by reading. Tests then reproduced them: `TestSegmentsAfterABackupOutliveItsRestoreAndAreImported` and `TestArchiveReturnsSegmentsThatFollowItsSnapshot`.

## A file that the ledger does not list

A node deleted every such file, on the assumption that only its own ledger can have produced it. After a restore from an older backup, that is false. Reading further showed the same assumption twice more:
the next backup into a directory deleted the newer segments there at once, and the archive did so with the last snapshot that listed them.

| Option | Verdict |
| --- | --- |
| Delete nothing after a restore | The retention would stop working for good. |
| The ledger records the digests that it has released | Exact, but a file that was built and never proposed, as after a crash, would keep its meter lists forever. Archives and backups would need the list too. |
| **Read the file, and delete it only if this disk has each record elsewhere** | Chosen. It needs no new state, and one function serves nodes, archives and backups. It costs one read of a file whose meter lists were deleted, and none for a day that the retention has deleted. |

The rule also keeps a replaced file on a node that was down, until that node has fetched the replacement.

A backup directory also replaced its snapshot, which has the rosters that those files need. It now keeps one that the new snapshot does not continue, by cluster and index.

A kept file was of no use by itself, so a restore now imports its outcomes, with the checks of a fog node's copy. Adding the file to the manifest would be faster, but its feed sequences are those of the previous history.

## A segment that only the center had

The archive relied on its log: a restore builds a segment again. But the archive cannot do that for a running center, because the replay signs withheld outcomes, and it has no keys. Its next snapshots then displaced that log.

| Option | Verdict |
| --- | --- |
| A command that replays the archive on a center node | It needs an operator, within three days. |
| The archive fetches a segment soon after the commit | That only shortens the window, and not while the archive is down. |
| **The commit waits for the archive's file** | Chosen. There is no timeout, because the window would return with it. The price is a snapshot that grows while the archive is down, which two alerts already report. |

The archive also lists the center's segments at each change, so it gets those that were committed during its first snapshot, before anything waited for it.

## Full disks, power loss and damage

`TestFullDisksAndPowerLossesLeaveAMajorityOfCopies` found no defect. The test of a damaged file in the archive showed a wait of up to a minute between the scrub and the repair, which now follows at once.

Without an archive, a segment is as safe as the center's disks and the last backup, as the database is.
