# Restoring from a log archive

This replaces most of [restore](restore.md). Its holds stay.

## The problem

A restore began with a snapshot of up to a day ago, and each kind of state had its own way back: rosters from signed files, totals from
fog copies or exports, quarantines and late keys from a fog node's memory, and the rest by retyping. That had caused 38 recorded bugs, six
of them open. Restores were ordered by wall clocks. An attempt to recover from the loss of the center's site took about 35 steps. The API then
failed TLS verification while `status` saw nothing, and `node replace` wrote the dead addresses back.

## How the archive gets the log

| Option | Verdict |
| --- | --- |
| A Raft learner that is never promoted, as the design study proposed | A leader of the previous release promotes every learner, so it breaks a rolling upgrade and its rollback. A learner also holds back compaction, installs a snapshot over its own history, and needs a center's certificate. Not built. |
| Each node ships its log | Six writers to deduplicate, and the center needs the archive's address. |
| **The archive pulls applied entries from any node** | Chosen. It is an ordinary client with an operator's certificate. It needs none of the center's keys, because it interprets nothing. |

The price is a gap. A node retains 32 MiB of log, and an archive that is further behind takes a snapshot. An interval of 4,800
neighborhoods is 4.7 MB, so that is about seven intervals.

The log continues during a snapshot's download, which can outlast that retention. So the restorable index is derived: the end of the
contiguous log that some snapshot touches. A first draft fetched a damaged stretch again into a new file. Reading it through showed that
a reader, which starts at the last file before its index, would then miss that longer file. Damage now leads to a new snapshot, and files never overlap.

A torn last frame and a damaged one look alike, and only the second was confirmed. A marker written after each fsync separates them. A test flips every bit.

## Which commands wait

Totals never wait. Making final acks wait would let the fog copies go, but an outage of the archive would fill the radio with retries.
An operator's change waits twice: before the proposal, for a fresh report, so that an archive that is down leaves nothing applied; and after it. The first
wait costs up to 250 ms, the time between reports. The ledger records only *that* an archive exists. With an identity, a replaced
disk would need an operator's command, and two archives would displace each other.

We missed that procedures are idempotent. A repeated `roster apply` found its rosters present and succeeded, although the first attempt had failed in the
wait. The model that tested restores lost a roster that way. A command that finds nothing to do now sends an empty change, which only waits.

## The counter

A history is the base of every counter, and fog nodes refuse a lower one. The archive stores the highest that it has issued or followed, and the next exceeds
that and every counter in the ledger. At cluster version 5 no command changes it, and the center compares two histories without a clock. The exemption
for a restored node's first run is gone.

The clock stays as a floor, because two restores of one backup file, or of two copies of an archive, share no counter. It is recorded before use,
so a wrong one cannot reverse an order that the counter knows. `--after-history` is the input for the rest. The step is 320 route versions, so a restore within
about five minutes of another is ahead of the clock, and a third from an older backup file needs that flag. A step of 2^38 would have made that three days.

## What the simulation found

`TestRestoreSeeds` destroys the center one to three times in each plan of `TestSeeds`. Nine of its first 300 seeds failed.

| Find | Fix |
| --- | --- |
| With all clocks 22 years ahead, the default stop time abandoned 70 million intervals, and the center never settled one again. | The default lies within the interval after the latest outcome. |
| A clock before 1970 became a history near 2^64, and counters overflowed. | The floor is clamped. |
| With the center's clocks two hours behind, the holds ended too early, and the center discarded the copy of a total that it lacked. | A copy of a published total is always imported. |
| On 50 kbit/s meshes, 8 of 250 seeds missed a deadline, against 0 with a plain outage of the same length. A new route version is a distant generation, so every meter synced before it reported. | A restore from a whole archive keeps the generation modulo 256: 1 of 250. |
| A freeze that the archive lacks, with the loss of the only fog disk that has it, gets a second set. | [The holders name their set](answered-sets.md). |

Six of the first nine were a mistake of the checker, which took a held interval's stored count for a visible one.
Keeping the generation gains little on a healthy link. With 1,000 relaying meters on 150 kbit/s, the three totals after the first took
49–59 s with it and 52–66 s without (one neighborhood, three seeds). We first measured that on a mesh without relays, which cannot carry 1,000 meters at all.

After all fixes, 4 of 3,000 new seeds (4,375 restores) miss a deadline or omit a healthy meter, all on 50 kbit/s meshes with 10 s intervals. We did not trace them. None lost a total or gave a second answer.

## What testing on real processes found

All by the model that tested restores, and all fixed.

- An archive whose directory was removed kept appending to the unlinked file, and confirming. It now checks its files before each report.
- `--until` salvaged only its own generation, and so dropped later rosters. It now continues through every later snapshot, and refuses if a roster's change is in no log. Salvaged totals also carried the feeder that was to be undone into the future.
- A superseded center forgot that at its next restart. The mark is now a file. Fog nodes do not take a history from their peers, because one faulty node could then lock the others out.
- The archive of a drill, started on a copy, followed production, fell through to the drill center, and stopped production. No input tells that from a real restore from a copy, so `--drill` supplies it.
- If only the operator had lost the site, the old center published after the new one's holds had ended. A hold now lasts until its mesh's first leader.
- Followers deleted a total's reports at the leader's word, before they had its copy: see [that entry](bugs/restore/followers-delete-before-copy.md).

## What was deleted, and what came back

Deleted: the fog's retained quarantines and late keys, `backup import`, the inference of the order of signed files with `--rosters-in-order`, and the first-run exemption.

We also deleted `--rosters`, and that was wrong. Without an archive, a roster that took effect after the backup then cost 27 totals in a test, 9 of them already published.
It is back as a plain sequence of `roster apply`, in 33 lines instead of 213. Without an archive, a quarantine or late key since the backup is now always
lost, where a fog node that kept running used to have it.

Tokens are still revoked by default, because a copy of an archive cannot show that it is current.

## Figures

`go run ./internal/center/centerbench -archive -faults=false -processors 3 -history 96 -bursts 20`, once, with 4,800 neighborhoods of 500 meters.
Three nodes, the archive and the clients shared 3 cores and a pool that other work was using.

| Measurement | Result |
| --- | --- |
| The archive has a burst, after its last total | 0.12–0.23 s |
| Snapshot; log for 20 intervals | 331 MB in 1.8 s; 93 MB |
| Restore with 3 intervals to replay (an earlier run), and with 20 | 2.9 s, 6.5 s |
| From the start of the nodes to the last total of the next burst | 54 s, of which 40 s waited for the keys of 2.4 million meters |

That is about 0.2 s an interval, so a day replays in 20 s and the bound of 1 GiB in 50 s, by extrapolation. We did not time bursts alternately with and without an archive.
In the real-process drill, with 6 s intervals, current totals resumed 8 s after the last command.

## Open

- Clocks that were far ahead at the first command held every interval until their time. That has since been [fixed](bugs/restore/restore-holds-future-intervals.md).
- An old majority that no archive reaches still serves fog nodes that never saw its successor. Its input equals that of a cold start.
- A snapshot had all of history. That has since moved into [segments](history-segments.md).
