# One rule for leadership

## Problem

A follower had four reasons to take over: a failed leader and a majority, an overdue total, a leader without a majority behind a NAT, and the
primary's return. Three further conditions kept those from undoing each other. The overdue total did the damage. It stood in for two inputs
that a follower lacked: whether a leader that it cannot reach is alive, and whether that leader hears the meters. A neighborhood below its floor
makes a total overdue in every interval, so any follower that was cut off took the mesh, again and again. The
[one attempt](bugs/fog-replication/slow-follower-blocks-totals.md) to excuse such totals left a majority without meters in place for good.

Of 360 random partitions that last 12 intervals, 45 still changed leaders after the eighth, and 58 totals stayed unpublished although a replica had both the center and the meters.

## Options

| Option | Verdict |
| --- | --- |
| The center compares reports of all replicas, and appoints the best | The plan. Not built. A center node learns of a crash only from the leader's silence, and of the followers' reports only after a second of gossip, where a follower sees the connection close in 5 ms. Followers would thus keep their own rule for that, and also for a center of `20d2da5b`, which appoints nobody. That makes two implementations. |
| Followers nominate themselves, and the center may refuse | Not built, for the second of those reasons. |
| Compare how many meters each replica hears | Rejected on paper. Meters turn to a follower only if the leader fails them, so a follower that could serve all would show 20% against a leader's 80%. |
| Reports in the log | Not built: every storm would write them, and nothing needs them after a restart. |
| **Each follower compares its fitness with the leader's, and the center relays the leader's report** | Chosen. The center still orders the requests by the fence. Without reports, the same comparison runs on heartbeats alone. |

Only the leader reports, and only while a replica is unreachable. Reports held did not become a field: a new leader merges all that it reaches, and asks the meters for the rest.

## Results

`TestLastingPartialPartitionEndsWithOneLeaderThatServesTheMesh`, with 90 seeds in each row, before and after. Each partition has 12 totals of the neighborhood that meets its floor.
Many leave no replica with both the center and the meters.

| Replicas | Takeovers | Most in one partition | Partitions with one after 8 intervals | On time, of 1,080 | Unpublished although servable |
| --- | --- | --- | --- | --- | --- |
| 3 | 167, 32 | 15, 1 | 6, 0 | 712, 732 | 6, 0 |
| 3, NAT | 200, 31 | 13, 2 | 10, 0 | 799, 853 | 35, 0 |
| 5 | 324, 44 | 21, 2 | 15, 0 | 991, 1,019 | 0, 0 |
| 5, NAT | 303, 43 | 21, 1 | 14, 0 | 925, 971 | 17, 0 |

No partition has fewer timely totals than before. 720 others, from seed 5000, pass too. Of 6,000 fresh seeds of `TestSeeds`, with 6,737 partial partitions, only 46005301 fails, as it did before:
it has 40 relays on 50 kbit/s behind a NAT. Seeds 583 (a late ack on 50 kbit/s behind a NAT) and 4452 (relays, a late total just after a failback) fail too, and were not traced to a cause.

| Case, in virtual time | Before | After |
| --- | --- | --- |
| Only a cut-off replica hears the meters: its first total | 138 to 153 s | 102 to 112 s |
| The same behind a NAT | Not during the partition | 134 to 162 s |
| Two of three replicas crash, 15 and 30 s after the close | The survivor waited for the deadline | Published within 3 s of the cutoff |
| The leader loses its meters, a follower and two center nodes at the freeze | Over 3 s added in 11 of 20 seeds | In none |
| `relays-150`, 20 seeds: median and worst storm total | 48.1 and 53.7 s | 48.3 and 52.5 s |

The four `fog-partition*` scenarios on real processes added 0.4 to 2.1 s in two runs each, and `fog-kill` 0.4 s. `five-replicas` added 4.9 to 5.4 s before and 5.2 to 6.1 s after, in three runs each.

## What the model and the tests found

| Wrong guess | Found by | Rule now |
| --- | --- | --- |
| The primary may fail back whenever the leader is idle. With five replicas it can lose the gateway, which takes over, and loses the mesh to the former leader for its majority. | Reading, and then the model (`fail_back_in_a_partition`) | It must reach all that the leader does. |
| Meters show a follower soon enough that they reach it. Without a NAT they retry 126 to 246 s after the close. | Reading | Two echoes to each missing meter, two a second |
| A shortfall is the meters without a report. Meters without readings answer both sides, which then took turns. | The scenario, after its last reading | It lists only those that the leader has not heard. |
| A side that has lacked all meters equals a leader whose meters are dark. The majority then took the mesh back, and had it when they returned. | The same | It adds its own shortfall to the leader's. |
| A leader that meets the floor needs no meters. It needs the holders. | Reading | Without a NAT, a link that is down is a shortfall. |
| The four intervals for which a lone leader behind a NAT waits may start with its term. That held only because it took over just after a deadline. | `TestLoneLeaderBehindANATLeavesOutNoLiveMeter`: 2 of 39 live meters left out | They start at a deadline. |
| One timeout of 34 s suffices for a leader's silence. In a run of 2.4 million meters, the slowest totals had lost two replicas for 60 s, and this would have gained them nothing. | Their timelines | The leader reports as soon as it misses a heartbeat, so the first report is due within 8 s. |
| Every preferred follower sees what this one does. One that had lost the leader never saw it lose the center, and cost 0.75 s. | The trace of `partial-partition-adds-timeouts` | Such a follower does not count in the rank. |

The model's three properties hold in each of these:

| Replicas | Groups of meters | Shortfalls of an earlier partition | States |
| --- | --- | --- | --- |
| 3 | 3 | no | 170,000 |
| 3 | 2 | yes | 115,000 |
| 4 | 2 | no | 1.7 million |
| 5 | 1 | yes | 39.8 million |
| 5 | 2 | no | 272.9 million |

## A slow center

In a burst of 48,000 totals, thousands of leaders had no response for 1.5 s. Their idle followers had nothing outstanding, took the center for healthy, and would each have written a request to lead.
A follower now polls first, and the center node says whether it has just been slow itself. If so, the leader stays until it misses its report. Only unit tests cover this: the center's benchmark has no followers.

## Limits

- A replica that hears the meters, lacks the center, and has no route to a leader serves nobody.
- A side keeps its shortfall until it hears those meters, and they do not call it while the leader serves them. So a mesh may stay with the worse side until the partition ends, if both have lacked meters.
- Behind a NAT, a leader that loses its link and all its peers after the floor is met keeps the mesh until the next interval's shortfall. A link whose meters have their receipts looks the same.
- Before the finalization a leader may run `20d2da5b`, and send no report. Its silence then counts only after 75 s without any request. At a center node of that release, a follower without a majority waits for an overdue total, as that release does.
- The mix of meters that each side hears is checked only in the model. The simulation cuts a replica off from all meters or none.
