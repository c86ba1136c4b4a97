# A follower that caught up over a slow backhaul blocked every total after a change of the mesh

**Found by** the model that tested histories. A follower fetched 0.8 MB at 128 kbit/s, and `mesh set` delayed the totals of a healthy neighborhood by up to 41 s.

**Cause.** Any change of the mesh made its leader forget which followers it had merged. The new `Sync` waited behind the catch-up, and each seal waited for its reply.

**Fix.** Under an unchanged fence, the followers and neighborhoods that remain keep their replication state.

**Cost.** None.

**Test.** `TestChangeOfTheMeshDoesNotAwaitAFollowerThatIsAlreadyMerged` in `internal/fog/node`, which fails without the fix.

## Still open: the follower takes the mesh from the working majority

**Found by** the same model, with a cutoff of 5 s and 64 kbit/s (`scenarios/finds/run.py slow-follower-blocks-totals:return`). The returning follower reached the center before its peers and led, and no total was published in the remaining 2 minutes. It waits a quarter of the cutoff for its peers, which is 11 s by default; real processes were not run at that timing.

**Cause.** A follower without a majority takes over once a total is unsettled at its deadline. A provisional outcome is unsettled too, and the center does not tell fog nodes of it. So one neighborhood below its floor makes a working leader look dead.

**Attempt, undone.** The result of `GetState` carried the newest count, and a counted total was not overdue, unless no total of the mesh had a report. The simulated mesh then had 1 leader instead of 11.

The script lost all 20 totals in one run without it, and delayed none in one run of each version below. It was undone because seeded tests failed:

- With the count read at every start, four did.
- With the count read only for an unsettled total, `TestFullLinkRecoversFromTheLossOfEveryDiskWithSlack` missed its limit by 2.2 s. In `TestSeedsOfASlowMeshBehindANAT` two seeds had other leaders: 7404694 no longer showed its known bug, and 7402083 left out a healthy meter that had sent its report three times. Neither failure was traced to its cause.

Not tried: a catch-up in small acknowledged chunks.

**Tests.** In `internal/verify/simtest`, `TestReturningFollowerDoesNotTakeOverForAWithheldTotal` is expected to fail. `TestLoneFollowerReplacesALeaderThatReachesOnlyTheCenter` has a takeover that a fix must keep.
