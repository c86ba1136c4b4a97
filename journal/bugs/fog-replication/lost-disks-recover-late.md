# Totals recovered too late after the loss of every fog disk

**Found by** the auditor. In `scenarios/audit/all-disks-lost.yaml`, the last total came 25.9 s after the fog's return, for a limit of 24 s. `4dfd313` had passed.

**Cause.** The link is full throughout, and a timeline of a deterministic copy showed two kinds of waste.

1. A report is discarded while the fog lacks its meter's share offsets. The request for those waited in a queue for up to a minute, at the default timing, but the meter was asked for its report again after 8 s.
2. Requests for offsets followed the window alone. The link's short queue dropped about half of the uploads before any echo showed a delay, and the totals at their floor waited for the backoff of the last one.

**Fix.** A meter is not asked for reports while the request for its offsets is queued, and those requests also follow the measured rate of the link.

| | Deterministic copy, limit 240 s | The scenario at offsets 0, 100 and 200, limit 24 s |
| --- | --- | --- |
| Before | 180 to 201 s (12 seeds) | 25.9 s at offset 0 |
| First rule | 160 to 200 s (16) | 16.9, 21.9 and 25.4 s |
| Both | 151 to 180 s (24) | 16.6, 17.0 and 14.9 s |

Each figure of the scenario is one run. Charging the rate for two small datagrams after an upload instead of four gave 153 to 183 s.

**Rejected.** Storing a report before its offsets would save another round, but its refusal is what keeps [a forged epoch's report](../roster-delivery/forged-epoch-report-undecodable.md) out of a total.

**Cost.** None measured.

**Test.** `TestFullLinkRecoversFromTheLossOfEveryDiskWithSlack` in `internal/verify/simtest` allows 180 s, and fails without the fix.

## A deep queue

**Found by** the auditor, in one of six runs. The deterministic copy never came near the limit: 150 to 187 s in 60 seeds, and 152 to 193 s in 16 with the scenario's earlier faults.

**Cause.** The copy had the wrong queue. The scenario runs at ten times real time, so its queue of 1 s stands for 10 s. Each upload is charged for four small datagrams, but five follow it, since the meter is also asked for its backlog.
A short queue drops that excess. A deep one fills, so uploads time out and are repeated, and the window collapses. In the slowest seed the link then carried about a third of its capacity, twice for 30 s.

**Attempt, undone.** `RequestOffsets` charged an upload for six.

| Time from the fog's return to the last total | Before | After |
| --- | --- | --- |
| The copy with a queue of 10 s, seeds 0 to 23 | 155 to 247 s, five over 200 s | 154 to 172 s |
| The same, seeds 100 to 123 | | 144 to 165 s |
| With the short queue, from seed 100 | 150 to 187 s (60 seeds) | 152 to 174 s (24) |
| The scenario at offsets 100 and 200, one run each, by `results.jsonl` | 32.1 and 33.5 s at `91dbb27`, where the auditor's own reads gave 25.5 s and a pass | 15.0 and 16.8 s |

Seed 7402083 of `TestSeedsOfASlowMeshBehindANAT` then failed, and no other test. Its overloaded mesh was still delivering reports at the seal, 4.8 s after the close with a deadline of 8 s, and the total lacked two of 30 meters.
[Other changes](slow-follower-blocks-totals.md) flip that seed too, so it needs a fix of its own first.

**Fix.** The same charge, a round later. That seed still flips with any change: with 40 other draws each, the seven plans of its test fail 13 times before the new leadership, 20 times with it, and 16 times with this charge too.
Seeds 7402083 and 7404614 failed then, and passed again after other changes, which is no evidence of a fix. Deferring the backlog until the retry limit, also with short intervals, left that count at 16, and was undone. Leadership has no part in this bug. With the deep queue, seeds 0 to 39 took 153 to 187 s before and at most 172 s after, and seeds 1000 to 1039 took 150 to 174 s.

The slower uploads exposed an older bug. A meter whose report had been discarded counted as silent while the request for its offsets was still queued, and the last one was left out
in 4 of 24 runs of `TestRelayWhoseNewAddressIsLostWithEveryDiskIsNotLeftOut`. Such a meter is no longer silent.

**Test.** `TestDeepQueueRecoversFromTheLossOfEveryDisk` allows 180 s, and fails for 3 of its 40 seeds without the fix.
