# One heartbeat with an invented fence stopped the leader for good

**Found by** the model that tested guards. Totals stayed pending after the faulty follower had been restarted.

**Cause.** The leader believed a higher fence without any expiry. It also took the sender of a `Sync` under its own fence as its leader.

**Fix.** A higher fence counts only while its sender is reachable and repeats it in every envelope. A replica takes a `Sync` only from the leader that the center names,
and defers one under a higher fence until it has polled.
Still open: an invented fence at a replica that cannot reach the center. Refusing it would lose the receipts that only this replica holds, so it needs a fence that the center signs.

**Cost.** A replaced leader without the center resumes its requests if it loses its successor and still reaches a majority. A new leader's merge takes one more round trip to the center.

**Test.** `TestFenceInOneHeartbeatDoesNotStopTheLeader`, `TestLeaderTakesNoAppendUnderAFenceThatWasNeverIssued` and `TestFollowerTakesNoAppendFromAnotherFollower` in `internal/fog/node`.
`TestLeaderWithoutTheCenterTakesNoAppendUnderAnInventedFence` is expected to fail.
