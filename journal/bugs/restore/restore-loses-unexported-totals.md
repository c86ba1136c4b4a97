# A restore lost the totals that were published after the last export

**Found by** a reading of the limits in docs/operations.md (K7). After the loss of every center disk, they stayed `restore_hold` for good.

**Cause.** Fog nodes and meters delete the reports of a settled total. Its only copies were on the center and in exports.

**Fix.** Each fog request has a cursor into the feed, and the response has the later outcomes of the node's neighborhoods, with their name, feeder and substation.
The node keeps them for 672 intervals. When the feed's history shows a restore, it returns those of the held range, and the center passes them to the code of `backup import`.

| Question | Choice |
| --- | --- |
| May a fog node see an outcome? | No. It learns no total today, and the API needs a token. A copy is encrypted with AES-GCM, under a key derived from the center's agreement key. |
| Can a copy give a second outcome? | No. It fills only a held interval without an outcome, after a check of its signature and of its list against the restored roster. |
| A separate poll, or the existing exchange? | The exchange. The response that makes a leader delete the reports also has the copy. A poll would leave a time in which the fog has neither. |
| In the fog's replicated log? | No. Each replica gets its own from the center, so the state machine, its log and its merge are unchanged. |
| Write before using the response? | No. A slow fog disk would then delay frozen totals. |
| Expiry by the clock? | By the center's latest interval, and only after the return. Neither a long outage nor a wrong clock deletes a copy. |

**What still needs an export.** A backup older than 7 days, the loss of every replica's disk as well, or a restore without the roster that the total used.
So does a total whose leader loses power during the write of its copy, if the center's disks are lost before another replica has polled, which takes up to 30 s.

**Cost.** New fields in the exchange, and a new directory on each fog node. A copy takes 183 bytes with short names, which computes to 1.5 MB for 12 neighborhoods and 7 days.
A fog node makes one more fsync for each response with copies. Each exchange reads the feed's new entries.
In `BenchmarkBurst/elgamal/4800`, with 70 meters in a neighborhood and all three nodes on 3 cores, three alternating runs gave:

| | CPU per total | Slowest total |
| --- | --- | --- |
| Without a cursor | 803 to 818 µs | 1.53 to 1.59 s |
| With one | 971 to 1,131 µs | 1.70 to 2.21 s |

**Test.** `TestOfflineBackupRestoresTheCenter` kills the center, erases its disk, restarts the fog nodes and compares whole rows. It fails if the fog sends no cursor.
`TestRestoreKeepsATotalThatNobodyExported` and the others in `internal/center/ledger/copies_test.go` cover the center, and `internal/fog/outcomecopy` power failures, paging and expiry.
The two operations tests of `backup import` now erase the copies too, because the fog nodes otherwise fill the hold first.
