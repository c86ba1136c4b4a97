# Independent check of segments, retention and incremental backups

A model that had written none of this code listed the promises, tested them on real processes, and read the code that deletes rows and files.
It found five bugs, which are fixed. No run lost or changed a final total. One bug gave a wrong answer, and one could have led an operator to erase the last copy.

## Method

Each run had three center nodes, three fog nodes and 6 to 210 meter processes on one loaded machine, with intervals of 1 or 2 s and segments of 4 to 20 intervals.
Each meter's readings were a known function of the meter and the interval. During the faults, a client asked a random center node for a random range, feed page or roll-up, a few times a second. It checked that:

- every final row, with its signature, site and meter lists, equals the first one seen, and never becomes pending or absent;
- each total and subtotal is the sum of its included meters' readings;
- the feed has the same order and the same cursors from every position and node, and no duplicate;
- each roll-up's sum and meter count equal those that the client adds up from the rows with Python's `zoneinfo`.

The clock could not be changed. So besides five real time zones, the center nodes got zone files through `ZONEINFO` whose midnight, skipped hour or repeated hour fell into the run.
Real changes of daylight saving time, and the boundary of a month, were not tested.

The client was wrong twice at first: it made zones with offsets in seconds, which RFC 3339 cannot state, and it ignored that a page with meter lists ends at 500 rows. Both showed that its checks can fail.

## Promises and results

| Promise | Test | Result |
| --- | --- | --- |
| A ledger of `20d2da5b` converts whole, also if killed | Rolling upgrade, rollback, upgrade, finalization, and 8 kills during the conversion | Kept |
| Answers do not depend on where a total is | Late totals, changes of feeders and names, roster rotations, a rotation and revocation of the center's keys, four changes of the segment size, and `verify` of three formats | Kept |
| Roll-ups equal a scan | About 70,000 rows of roll-ups, of every period and group, and by label | Kept |
| Subtotals are sealed and restored like totals | 204 meters in two tariff classes, a short label, a dropout, late totals, an empty disk and a restore | Kept |
| A fault costs no right answer | 86 random steps in 4 minutes, among them kills of one to three center nodes, pauses, empty disks, damage, and kills of the archive. Also an old disk, and a kept `segments/`. | Kept |
| A node never answers as if a row did not exist | Flipped, truncated, empty, missing and misnamed files | [Broken by a misnamed file](bugs/center/segment-under-another-name.md) |
| A peer or the archive repairs a segment | Damage on one node, and on all | Kept |
| The error names a lost file, and a copy on any node repairs it | Damage on all nodes, without an archive | Both broken: [the error](bugs/center/damaged-segment-has-no-error.md), [the copy](bugs/center/replaced-segment-stays-damaged.md) |
| `status --wait` and `node drain` wait for the copy | 15 erasures in a row, and the replacement of all three nodes | [Broken](bugs/center/wait-trusts-old-segment-report.md) in 2 of the first 12 erasures, and in none of 15 after the fix |
| A restore loses no total | From the archive, with `--until`, from a directory and from a ZIP file | Kept, but [a directory's incomplete backup was skipped](bugs/center/restore-skips-incomplete-backup.md) |
| The retention deletes only what it says, and `--until` undoes it | Both retentions after 672 intervals, with kills, an empty disk, backups and `fogsum export` | Kept. The export stopped at deleted lists in the first run, which the author had fixed meanwhile. |
| Bad input gets a clear error | 20 uses of `history set`, and 7 wrong targets of a backup | Kept |

After the first fixes, the runs of the upgrade, the damage, the erasures and the retention were repeated, and the random faults ran after the last one. No check failed.
A reset that revoked sealed rosters left the earlier totals and lists as they were, also after an empty disk and a restore. The 11 intervals between the reset and its first epoch got no total, as the manual allows.
A restore from an old backup, seconds after several other restores, was refused, and succeeded with the `--after-history` that the error named. That backup was about 1,150 intervals old, more than the 672 for which fog nodes keep copies, and 616 totals stayed held.

Not tested: a full disk, a power loss, admission control under overload, and a snapshot that is large enough for several connections.

## Limits that the reading showed

- Nothing declares a segment lost for good. The feed cannot pass it, so a new export stops there, and so does one that rereads the feed after a restore.
- A node deletes every segment that its ledger does not list, once that ledger has any. If an operator keeps `segments/` through a restore from an older backup, against the manual, the newer files go.
- The archive has the rows of a new segment only in a snapshot and its log. If every node loses that segment before the archive's next snapshot, only a restore within about three days rebuilds it.

Two suspicions were wrong. A late segment cannot make the retention delete newer feed entries, because it never has any.
A summary of recent intervals cannot straddle a segment's end, because both are multiples of 4 intervals.

## A later find

`TestRetentionDeletesFilesAndARestoreRepeatsOrUndoesIt` failed once under the race detector, because `GetStatus` returned the retention's error. An empty node had installed a snapshot between the status's state and
its read of the latest records, which then lay before the retention. The status now does without records that are deleted or unavailable. The retention test of `segmentkeeper` scripts that order, and fails without the fix.
