# A follower that caught up over a slow backhaul blocked every total after a change of the mesh

**Found by** the model that tested histories. A follower fetched 0.8 MB at 128 kbit/s, and `mesh set` delayed the totals of a healthy neighborhood by up to 41 s.

**Cause.** Any change of the mesh made its leader forget which followers it had merged. The new `Sync` waited behind the catch-up, and each seal waited for its reply.

**Fix.** Under an unchanged fence, the followers and neighborhoods that remain keep their replication state.

**Cost.** None.

**Not changed.** With a cutoff of 5 s and 64 kbit/s, the returning follower also took the mesh over before it had connected to its peers, because a withheld total looks overdue to it. It waits a quarter of the cutoff for them, which is 11 s by default. That was not run at the default timing.

**Test.** `TestChangeOfTheMeshDoesNotAwaitAFollowerThatIsAlreadyMerged` in `internal/fog/node`, which fails without the fix.
