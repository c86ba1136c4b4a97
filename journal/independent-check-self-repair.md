# Independent check of self-repair, leadership and the restart gate

A tester who wrote none of this code combined the faults that each feature had been tested with alone. No run had a wrong or changed total, a lost ack, or a total below the floor.
Two bugs left totals unpublished, and one kept a removed node's key valid. All three are fixed.

## Promises

| Promise | Source | Checked by |
| --- | --- | --- |
| A total is the sum of its list, each meter once, is signed, and never changes | Brief | The readings given to the meters, against every response of every center node |
| An acked reading is in its total | Brief | The meters' events |
| No total below the floor; one report and one answer per interval | Brief | The responses, and a digest of each datagram |
| An outcome by the deadline, with a majority of the replicas | Brief | The time of each outcome, against the faults |
| No lost total; no pending after final; a feed without gaps; roll-ups that add up | [promises.md](../docs/promises.md) | The responses |
| No move follows an outage of the center's links, or precedes the finalization | [operations.md](../docs/operations.md#failed-fog-nodes) | The list of meshes, read every second |
| Nodes upgrade in any order; a center node restarts while a site is lost | [upgrading.md](../docs/upgrading.md), [deployment.md](../docs/deployment.md#center-sites) | The same checks, with the real program of `20d2da5b` |

## Real processes

The harness and the Python checker are those of the [earlier check](independent-history-check.md), and share no code with the product. A run has 38 meters in two meshes, 4 or 7 fog nodes, 3 or 6 center nodes,
intervals of 4 s, 2% loss, and clients at every center node. Its disks are in memory, so it loses no unsynced write.
58 runs had 495 faults, 124,084 requests, 70,358 readings and 5,489 published totals, and freshness was due for 3,248 of them.
The last 12 ran after all fixes, and passed. So did `scenarios/audit/self-repair.yaml` with both schemes. Five earlier runs were abandoned for an error in the harness.

| Faults | Runs | Failures |
| --- | --- | --- |
| All three replicas lost, with and without a NAT; some return with old or empty disks, or a substitute does | 8 | 0 |
| The last home replica lost just after the move | 5 | 0 |
| Partial and one-way partitions during a move | 6 | 1 |
| The leader's site lost during a repair, and four restarts of the other nodes | 4 | 1 |
| The center, or its leader, cut off from all or most fog nodes, also one way | 6 | 0, and no move |
| A restore from a backup file or the archive during a repair | 6 | 1 |
| A drain of the failed node, a substitute or the survivor | 5 | 0. The last is refused, as it should be. |
| An upgrade, rollbacks and the finalization with failed nodes | 3 | 0 |
| Mixed releases with partitions, or with one surviving replica | 5 | 1 |
| Meters split between two sides, also flapping | 2 | 0 |
| Key setup during kills, once with fog nodes of `20d2da5b` | 2 | 0 |
| Losses among six random kinds of fault | 6 | 0 |

| Failure | Cause |
| --- | --- |
| An upgraded last replica never led under a center of `20d2da5b`. | A bug: that center gives no evidence about the leader. The follower now waits for an overdue total then, as that release does (`TestUpgradedLastReplicaLeadsUnderAnOutdatedCenter`). The same run then passed. |
| One total, and in another run three, were never published. | The harness. Its host was overloaded, and meters refused its late lines, which lacked `closed_at_s`. It now sends that. |
| One total took 121 of 120 scaled seconds. | Not traced. The run had 476 stalls of the harness or a meter, with a load average of up to 150 on 32 cores. |

Those last three schedules ran again without stalls, and passed. The checker first reported changed outcomes and roll-ups, where a field was null instead of absent, or new in this release. It now ignores only that.
Of 27 alterations of one record it reported 26. The other needs a slow recovery, which that record lacks.

## A relayed mesh that lost its replicas never published again

Only virtual time reaches 1,000 relaying meters. With all three replicas lost, or the third soon after the others were replaced, totals were still missing hours later. The existing tests had 200 meters, or one lost replica.

| Cause | Fix |
| --- | --- |
| The leader asked whether every replica was new. A dead home replica counted as known, so notices waited behind the closed window. | `GetUnknownSince` counts only reachable replicas. |
| Relayed reports still arrive under the kept mesh key, and reset the misses that lead to a notice. Holders that were only asked for shares got none. | Timeouts of any request lead to a notice. |
| A meter that follows a notice syncs. Those replies waited for the window, which the retries of 1,000 syncs kept closed. | Manifests bypass it in this state. With only the first two fixes, 3 of 3 relayed cases failed; with this one, none. |
| The seal took meters that were about to find the route for dark ones: 2 to 13 of 200. | An overdue total waits until half an interval after the last first contact. |

On two seeds that I had not tuned on, the 22 cases of `substitutes_test.go` went from 3 to 22 passing. The slowest total of the relayed mesh takes 94 minutes after the loss of all, of which detection is an hour.
279 fresh seeds of `TestSeeds -losses` pass. Seeds 583 and 4452, which [failed](leader-fitness.md#results), pass too, and I did not find out why.

**What failed.** A relaying meter sends about one datagram per interval, so it ignores notices until six are unanswered. I let a valid notice start a sync. Alone, that added load and made one case worse.
With prompt manifests it gained nothing: the slowest totals took 6,017 against 5,688 s, and 5,954 against 5,614 s. Repeating urgent notices for longer changed little. Meters are therefore unchanged.

**What remains.**

- `route-search-outlasts-seal`: a total can still lack live meters that have yet to find the route, up to 45 of 500, mostly if it meets its floor by its deadline. Waiting would delay every total with a dark meter. `TestTimelyTotalOmitsNoMeterAfterTheLossOfTheLastKnownReplica` is its expected failure.
- Behind a NAT, one meter lost five exchanges for its first list of rendezvous nodes, and stayed missing (`TestMeshOutlastsTheLossOfItsLastKnownReplica/nat/1s -seed 3`, 1 of 6 seeds). That is the known limit of a meter without a list.

## Privacy

The mesh key only authenticates relayed reports, shares and polls towards the fog. Acks, receipts and share requests need the link key of a replica in the meter's route, also when relays carry them, and no mask depends on either key.
A former substitute therefore cannot lower the floor, or forge an ack or a receipt. A meter accepts only a signed route from a rendezvous node, validates the listed keys, and sends it nothing but a probe with its public key.

One thing was weaker than before. The key derives from the home replicas, so `node drain` of a substitute did not change it, although that is the remedy for a node that invents reports.
The removed node could go on making totals `undecodable`, and needed no faulty relay, because handoffs are not authenticated. The ledger now records a mesh's substitutes, and changes the key when one is removed (`TestRemovalOfASubstituteChangesTheMeshKey`).
A change at each return would have cost a late total for each repair.

## The restart gate

I found no fault. Of `n` voters, a quorum that included the restarted node has `n/2` of its `n-1` peers, and so do the open replies, so the two intersect.
A committed change of membership is likewise pending or applied in one of those replies, which disables the rule or renews the round. The default search of `models/gate` covers the rule with four nodes, and passes; I did not run `-long`.
In the real runs, each restarted node was ready again with a site lost. The promises still stated the old rule, and are corrected.

The changed tests are in [loosened-tests.md](loosened-tests.md#third-reading-self-repair-and-leadership-by-fitness).
