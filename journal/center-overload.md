# Overload of the center

## Problem

The first key setup of `scenarios/scale/target-fleet.yaml` (10 million meters within 150 s, six center nodes of 8 cores on three sites, `d384e35c`) ended in a congestion collapse that
lasted beyond the four minutes that were observed. The leader dropped 147,000 proposals, 106,000 of its exchanges failed, fog nodes went through all center nodes and lost
their leadership, the status did not answer in 5 s, and hundreds of fog nodes were reported with a clock skew of 10 to 139 s. A quarter of that size had passed.

## Causes

| Cause | Evidence |
| --- | --- |
| To find a meter's slot, the applier read and parsed its whole roster, for each key and each capability. The roster cache holds 524,288 slots, and all neighborhoods were active at once. | All three goroutine dumps have the applier in `findMeter`, reading a block from disk. In `centerbench` it was busy for 32 of 35 s. |
| Nothing limited what waited for the applier but Raft's 128 MB. Freezes, leads and uploads shared that queue, and a fog node's four exchanges. | The dropped proposals |
| After 10 s a request failed, and was sent to the next node, which verified its signatures and proposed it again. | Skews of 10.1, 20.2 and 30.3 s, which are multiples of `proposalTimeout`. CPU per stored key rose from 0.4 to 2.1 ms in `centerbench`. |
| A request kept the time of its first attempt. | The same skews |
| Each status call visited every neighborhood, and 76 hosts polled. | By reading. One dump has a call that waits for the mutex of the key cache. |

The false skew was not only a finding. The median of the fog nodes' clocks [votes](center-time.md) for each silent center node, and once more if their number is even. It lies between real
clocks unless half of the center nodes are silent, and it moves only if most fog nodes are delayed. A fog node of an earlier release still sends the old time when it fails over.

`centerbench` had missed this, because it uploaded no keys, and sent the capabilities of one neighborhood in a hundred, each neighborhood's at once.

## The limit

I had expected 40 bytes a meter. The authority verifies each key's signature, so the center stores 103. The limit is not those bytes but the check of the signature and the subgroup, which one node makes:
0.18 ms here, or 50 s for 10 million keys on 36 workers.

## Decisions

| Option | Verdict |
| --- | --- |
| A larger roster cache | About 1.1 GB for 10 million meters, and the same collapse beyond its size |
| The proposer puts the slot in the log entry | The proposer would read the roster instead, and nothing would change before the upgrade is finalized. |
| A record for each meter's slot | A random read in the applier for each upload, and a migration |
| An index of 8 bytes a member | With a fixed hash, a faulty fog node can search for a collision. With a random one, nodes may differ after enough attempts. |
| **An index of 16 bytes a member, freed when idle** | No format changes. `LocateMeter`, which each meter causes after a rotation, read the roster too, and now uses it. |
| One operation for a neighborhood's keys | Not built: with the index, an operation no longer costs a roster, and a request is already one log entry. |
| Refuse an upload with `CODE_TOO_EARLY` | A fog node of the last release would tell the meter that its key is refused. |
| Refuse it with `Unavailable` | That is the failover that multiplied the work. |
| **Serve the request without its operations, and say when to repeat them** | The response still counts as contact. A caller without `may_defer` waits instead, and costs nothing if it leaves. |
| A fixed window | What is scarce varies: the workers, the applier or the disk. **The window follows the latency.** |
| A fixed time for collecting uploads | It delays a small fleet for nothing. **Each response reserves the next free 2 ms**, so batches grow with the number of callers. |
| A cached status | A caller would not see its own change. **Callers share the next computation.** |

At first a deferred caller also reserved 2 ms. A node then had 22,000 polls and deferrals in 28 s, while the whole center made 5,200 log entries. It now reserves the time that its request will take.

Back-pressure moves the queue to the fog node, where two things assumed that it is short. `ExpireRetries` visited every operation in flight in each step, which made the benchmark's fog nodes the limit
(9 minutes of CPU in one run). And waiting uploads counted towards the limits on a neighborhood's reads and counts, so they would have held back totals.

## Measurements

The command is in [performance](../docs/performance.md#overload). Each figure is from one run. The runs before the change had no burst: with one, the benchmark stopped for a reason that I did not find.

| | Before | After |
| --- | --- | --- |
| 795,296 keys, offered at 40,000 a second, five cores | 134,401 in 75 s | All in 62 s, beside a burst |
| Keys a second | 1,782 | 12,800 |
| Upload until the reply, p50 / p90 / last | 11 / 18 / 32 s for those that ended | 19 / 34 / 49 s |
| Failed exchanges | 5,930 | 0 |
| CPU per stored key, on all nodes | 2.07 ms | 0.27 ms, of which 0.18 ms is the check |
| The applier was busy for | 61 s | 8.5 s |
| 198,854 keys at 10,000 a second, three cores: the applier's CPU, which shows the index alone | 6.3 s | 1.5 s, with the first read of 4,000 rosters |
| Log entries in that run, which show the pacing | 11,125 | 5,187 |

The last uploads wait for the checks, and for their fog node's one request of 256 operations at a time.

## The backlog at the target size

`-neighborhoods 20000 -fog-nodes 5000 -interval 5m -processors 2 -round-trip 40ms -connect-all=false -backlog 12`, with three center nodes and all fog nodes on five busy cores, in one run:
an hour's 240,000 totals drained in 93 s, which is 39 times real time, for a target of 8. The 20,000 current totals took 13.9 s at the median and 20.0 s at most, against 5.0 s without a backlog and 75 s between cutoff and deadline.
No exchange failed, and there was no election, but 53 fog nodes took the center for unreachable for a moment. The five cores were the limit, so nothing was changed. The stand-ins have their shares at once, so this says nothing about the radio.

## The election in the key setup of 10 million meters

Its logs were not kept. Six nodes on five cores, with 40 ms between them, 72 readers of the status, and a million keys offered at five times the rate at which they were stored, had no election.
Those machines lost 12% of their time to the hypervisor on average, and a leader that is silent for 0.8 s is replaced, but that is a guess. A follower now logs whether a timeout or a closed connection made it lose its leader.

## Other cases

| Case | Finding |
| --- | --- |
| Addresses | They are stored by 128 slots, read no roster, and are now bulk. `centerbench` stores all of them while it fetches the configs. |
| A backlog after an outage | 12 intervals of 4,000 neighborhoods drain in 11.8 s, or 4,000 totals a second, and the current totals take 2.0 s. Eight times real time for 20,000 neighborhoods at 5 minutes is 533 a second. The fog nodes' backlog window suffices. The benchmark has no radio. |
| Outcome copies | They follow the same backlog, without a failed exchange. |
| Late keys | **Open, and not measured.** Each one rewrites its roster and makes the replicas fetch the config. The window bounds the rewrites in progress, but not those configs. It matters if a rotation is signed while a large part of the fleet has no next key. The remedy is a record for each late key, and a read of only those. |
