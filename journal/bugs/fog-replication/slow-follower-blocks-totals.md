# A follower that caught up over a slow backhaul blocked every total after a change of the mesh

**Found by** the model that tested histories. A follower fetched 0.8 MB at 128 kbit/s, and `mesh set` delayed the totals of a healthy neighborhood by up to 41 s.

**Cause.** Any change of the mesh made its leader forget which followers it had merged. The new `Sync` waited behind the catch-up, and each seal waited for its reply.

**Fix.** Under an unchanged fence, the followers and neighborhoods that remain keep their replication state.

**Cost.** None.

**Test.** `TestChangeOfTheMeshDoesNotAwaitAFollowerThatIsAlreadyMerged` in `internal/fog/node`, which fails without the fix.

## The follower also took the mesh from the working majority

**Found by** the same model, with a cutoff of 5 s and 64 kbit/s (`scenarios/finds/run.py slow-follower-blocks-totals:return`). The returning follower reached the center before its peers and led, and no total was published in the remaining 2 minutes. It waits a quarter of the cutoff for its peers, which is 11 s by default; real processes were not run at that timing.

**Cause.** A follower without a majority takes over once a total is unsettled at its deadline. A provisional outcome is unsettled too, and the center did not tell fog nodes of it. So one neighborhood below its floor made a working leader look dead.

**Attempt, undone** because it [stopped all totals in a single partition](majority-without-meters-keeps-mesh.md). Each result of the center names the newest counted interval. A counted or frozen total is no reason for a takeover if the leader's recorded members are a majority without this follower.
The count shows that the leader was alive in that interval, and the members that it kept a majority after it lost the follower. The script lost all 20 totals in one run before, and delayed none in one run after.

| Tried | Result |
| --- | --- |
| Any count with a report suffices, read by a request of its own | It fixed the script, but also changed takeovers among restarted replicas, and missed a mesh whose meters are all dark. Undone. |
| A recorded majority suffices, also with this follower in it | After two crashes, the survivor published a withheld total one interval later. |
| A second read of the members before the takeover | No difference in 30 seeds. Removed. |

**Two seeds of `TestSeedsOfASlowMeshBehindANAT`** flip with any change of the messages, because their mesh is overloaded. In an intermediate version, 7402083 sealed without a meter whose five attempts had not arrived,
while the leader sent 52 share requests for its backlog. It passes in the final version, and so does 7404694, which had been expected to fail. Neither pass is evidence of a fix.

**Fix.** Under [the rule of fitness](../../leader-fitness.md), an overdue total is no reason for a takeover.

**Tests.** In `internal/verify/simtest`, `TestReturningFollowerDoesNotTakeOverForAWithheldTotal` and `TestFollowerThatLosesItsPeersDoesNotTakeOverForAWithheldTotal` had several leaders instead of 1 before it.
`TestLastReplicaTakesOverForAWithheldTotal` and `TestLoneFollowerReplacesALeaderThatReachesOnlyTheCenter` guard the takeovers that must remain.
