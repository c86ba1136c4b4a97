# The only replica with the center never took over while a peer reached the leader

**Found by** the model that tested the fixes. The leader and one follower lost the center, and the other follower lost only the leader. None of 20 totals was published.

**Cause.** A follower that cannot reach the leader leaves the judgement to a peer that can. A peer without the center can replace nobody.

**Fix.** If no peer with the center reaches the leader, the follower takes over for an overdue total, as a lone one does. One run of the script then published all 20.

**Rejected.** An immediate takeover. If the leader has the center, the two would take the mesh from each other for ever.

**Cost.** Such a follower reads the center every 11 s, and the first total is still late unless it has [a majority with the center](majority-waits-for-overdue-total.md).

**Test.** `TestOnlyReplicaWithTheCenterTakesOverForAnOverdueTotal` in `internal/verify/simtest`. Its case `leader without it` fails without the fix.
