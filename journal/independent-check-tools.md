# Independent check of the audit log, history loss, feeder load and the dashboard

A model that wrote none of these used them on real processes: three center nodes, three fog nodes and the trial's meters.

## What held

| Trial | Result |
| --- | --- |
| 12 clients read `/v1/meter` and meter lists for 70 s. Center nodes were killed or paused seven times, and then all three were killed. | Each of the 52,270 answered reads has its record. The 17,641 records have no gap and no duplicate. 29 reads got 503, and the slowest took 4.1 s. |
| The archive was killed for 75 s, with segments of 12 s. | Sealing stopped, and totals did not. Eight segments followed within 15 s of its return, and four within 10 s of `backup forget-archive`. |
| A backup with 16 totals was restored, with `segments/` kept and every fog disk erased. | All 52 sealed totals equal their earlier export, with lists and `settled_at`. The 11 unsealed ones stay `restore_hold`, as the manual says. |
| Ratings and a rename, after restores from that backup and from the archive | Kept |
| 68 variants of a ratings file, and 16 written for it | No value is misread. 41 variants give the same ratings, 8 name another feeder, and 19 are refused with the cause. `1,234`, `01/02/2026` and a column `to` or `unit` are refused too. |
| Two fog nodes were killed and the center restarted, at production timing. | No node's `/v1/fog-nodes` called them serving, in samples from 3 to 55 s later. |

## Finds

| Find | Cause | Fix |
| --- | --- | --- |
| A new neighborhood under a former feeder name has separate roll-ups. That also follows from a correct file, if the rename comes between planning and applying it. | Only `neighborhood update` resolved names. | The ledger resolves the name when it creates the neighborhood. The planner does too, so that it accepts the old name for an existing one. |
| A move in the interval of a rename takes the new name, while its peers still have the old one. Both roll-ups look complete, and light. | A move begins with the open interval, and a rename with the next. | The move takes the name that the feeder has in each interval. |
| Withdrawing a move, or the rename's own entry, can leave a former name for good. | The rename is stored as entries of each neighborhood. | The first becomes a move to the feeder, and the second is refused. |
| Nothing says that sealing waits for the archive, and its alert needs 17 days. Meanwhile `--keep-lists` deletes nothing, which no page said. | The wait has no state of its own. | The finding `sealing_stalled`, with the remedy |
| `status` calls a forgotten archive `BEHIND` until the nodes restart. | It showed the last report. | It says `none`. |
| One hanging request freezes the whole dashboard for 20 s, at each refresh. | A refresh waited for every part. | It waits 5 s once, marks that card, and takes the late answer when it comes. |

The second and third were found by reading, and the test of the feeders' manual now has the first two on real processes. Dated names in the ledger, resolved when a site is read, would remove all three by design.
That touches every reader of a site shortly before the formats are final, so I did not build it.

The wait for the archive is still unbounded: the database grows by each interval's outcomes until an operator acts. A timeout would bring back the loss that the wait prevents.

## Second reading of the changed tests

| Change | Verdict |
| --- | --- |
| The grid's last cell above 700 px became "within the 900 px screen" | Eased: the feeder card added about 140 px, and the limit 200. The 700 px apply again, plus the card's height. |
| The dashboard's CSV pattern gained `.*` | Eased. It names each new column now. |
| "and 4 more" became "and more" | The product changed. The row still has its counts, and a new test compares the listed gaps with the CSV's. |
| `TestHoldEndsAfterFastClocksAreCorrected` | As strict. The old one was an expected failure, and the new one requires the exact end in five cases, and no end without the meters' time. |
| Two restore tests start an archive, and one deletes later segments | As strict for the rebuild. No test covered sealing after `forget-archive` any more, so `TestWaitForTheArchiveIsAFindingUntilItIsForgotten` does. |
| `TestArchiveKeepsTheSegmentsOfEveryKeptSnapshot` | Stricter: the same indexes, and an unlisted file |
| `TestDigestIsStable` | The digest follows a format that no release has. |
| `checkRollup` copies the load fields | Those are new, and `TestLoadOfAPeriodFollowsFromItsIntervals` computes them. |
| The bound in `overload.js` | It follows from the scenario, and separates the full link from the idle one. |
