# Independent check of the restore and the rolling upgrade

## Problem

The tests of the [archive](log-archive.md) and of [rolling upgrades](rolling-upgrades.md) were written with those features, and passed.
This check started from the promises of the brief, `docs/restore.md` and `docs/upgrading.md`. It used a Python load generator and checker that share no code with the product.
They run plain `fogsum` processes, feed the meters known readings, poll every center node, follow the feed and the export, and record every operator command with its result.

## Promises and results

| Promise | Check | Last result |
| --- | --- | --- |
| A total is the exact sum of its list, and never changes | Every row from every node, across restores and versions, with its signature | Held, except for `settled_at` (R13) |
| No published total and no acked reading is lost | Each row that a client has read, and each ack, against the final state | Held after R2, R4, R12 and R16 |
| No confirmed change is lost | A continuous stream of token creations, revocations and renames, compared after each restore | Held after R1, R11 and R17 |
| Totals never wait for the archive | Freshness while it is killed, paused, full or damaged | Held |
| A restore at new addresses needs few commands, and no edit of a fog node | Standby addresses, DNS names, 5 of 6 nodes, after a CA rotation; the API over verified TLS | Held. `status --wait` returned 1.1 s after the start, and 3.9 s with DNS names. |
| Damage fails a restore or is worked around, and an interrupted restore can be repeated | 10 kinds of damage, 16 argument lists, and a kill at every 4 ms of the command | Held after R5 and R14, except for R9 |
| `--until` undoes changes, and keeps rosters and outcomes | Within a generation, across two, and across a gap of the log | Held after R2 and R3 |
| The old center never takes over again, and a drill is harmless | An old majority returns; a drill beside leader restarts and an outage | Held after R4 and R15, except for the first second (see Open) |
| The release's backups restore | A backup of `20d2da5b`, twice, and after a finalization | Held |
| Nodes upgrade and roll back in any order, and no total is late | Random switches of servers and meters among other faults, roster and mesh changes, and three kinds of NAT | Held for servers. Meters: U5 and U6. |
| Both releases keep the same ledger | Backups of all center nodes at one checkpoint, byte for byte | Held |
| The finalization refuses while a node lacks support, and a later rollback changes no data | Dead nodes, rollbacks that race the command, and rollbacks with kept and empty disks | Held |

## Counts

There were 57 random runs of about 3 minutes, on successive builds from `6bd023de` to `4de30c60`. Only two of them ran on the last. 31 started on `20d2da5b`.
Each had 37 meters in three neighborhoods, 3 to 6 center nodes, 3 to 7 fog nodes, and intervals of 3 to 7 s.

| | Count |
| --- | --- |
| Published totals, and those judged for freshness | 5,865 and 3,260 |
| Readings, acks and API requests | 73,886, 72,324 and 152,032 |
| Operator commands, confirmed and not | 7,072 and 64 |
| Faults and restarts of nodes, links and meters | 2,784 |
| Faults of the archive (kill, pause, old or empty disk, truncated file) | 566 |
| Restores after the loss of every center disk | 55 |
| Upgrades, rollbacks and finalizations | 1,392, 447 and 31 |
| Ledger comparisons within one release, and between the two | 1,469 and 252 |

The random runs found no wrong total, lost total or lost command. **Every such find came from a directed case,** most of them after reading the code.
One more case had 60,000 enrolled meters without traffic, whose rosters made the center compact its log while the archive was down.
As a control, a restore from an outdated copy of the archive made the check of commands report 11 losses.

The checker's other reports in the random runs:

- Seven runs had pending totals, incomplete roll-ups or overdue entries in the five intervals after a restore. All those reports disappear if the documented phase `importing` counts as an outage.
- Four runs had U5 or U6.
- Seed 26: `mesh set --nat=true` arrived during the first total's recovery, under 5% loss, and that total missed its deadline. Seed 59: a late total lacked one live meter, among four overlapping faults. Neither was analyzed.

## Finds

Each fix of the product was verified by repeating its case, except R5, R7 and R10.

| | Trigger | Effect | Now |
| --- | --- | --- | --- |
| R1 | `roster apply` is repeated while the archive is down, as the manual advises | It confirmed "already present" for a roster that a restore would lose | Fixed |
| R2 | `--until` names an entry of an earlier generation | Later rosters were dropped, and a neighborhood published nothing again | Fixed |
| R3 | `--until` precedes a rename | The salvaged outcomes carried the name into the future | Fixed |
| R4 | Superseded nodes restart while the archive is down, and two fog nodes lose their disks | The old center published, and 7 totals with 82 acked readings were lost | Fixed: the mark is stored |
| R5 to R8, R10 | `--after-history` overflowed; a command outlasted `--timeout`; `status` denied an archive in a mixed center; holds began only at the first command; `standby` took no comma list | Minor | Fixed, and the timeout is documented |
| R9 | The newest log file is truncated or missing | The restore cannot tell that from an older archive | Documented |
| R11 | The directory is emptied under a running archive | It confirmed changes from an unlinked file | Fixed: it exits |
| R12 | The center and the fog leader's disk are lost just after a publication that the archive lacks | A total that a client had read was lost ([why](bugs/restore/followers-delete-before-copy.md)) | Fixed |
| R13 | The same, with the reports kept | The total is published again, with another `settled_at` | Documented |
| R14 | A gap of the log, and a damaged later snapshot | After the fix of R2, every `--until` failed | Fixed |
| R15 | A drill starts an archive on its copy, and the center in service elects a leader | That archive superseded the center in service, for good | Fixed: `--drill` |
| R16 | Only the operator has lost the old center, and the fog nodes keep using it after the restore | 18 published totals became withheld | Fixed |
| R17 | The archive is down during the finalization | Later changes were confirmed without it, and lost | Fixed |
| U1, U2 | Step 1 left out the authority, whose files change format | No roster could be signed, and the authority cannot go back | Documented |
| U3 | The remedy `node remove` | No such command | Fixed, with `TestInlineCommandsOfTheManualExist` |
| U5 | A meter is rolled back before the new firmware has reached a fog node | The previous firmware exits, although no clock is wrong | Documented |
| U6 | A source sends `closed_at_s` to the previous firmware, or a late line without it to the new | Those lines are refused | Documented |

R12 first showed only in a run's first interval, and my first guess, a frozen set that had not reached the followers, was wrong.
Cutting the followers from the center at the cutoff made it deterministic: the total was lost in 8 of 8 runs without the fix, and in 0 of 12 with it.
I also expected the fix to fail, because a follower deletes at a new leader's sync and after a response of the restored center. No run showed either.

## Open

- At their first start after a restore, old center nodes answered queries from their old state for up to a second, until the archive's next report. This is the known issue `old-majority-returns`.
- While a mesh awaits its first leader under a restored center, its intervals after the hold are pending with an ordinary reason, not with `restore_hold`.

## Not tested

- Quarantines and late keys across a restore: no meter was faulty.
- Wrong clocks, the loss of unsynced writes (the disks were tmpfs), slow links to the archive, and two archives at once.
- The daily snapshot, the deletion of old ones, and the fallback from a damaged snapshot to an earlier one that has the whole log.
- Traffic at the fleet's scale, production timing, the systemd units, and releases before `20d2da5b`. Paillier had one drill.
