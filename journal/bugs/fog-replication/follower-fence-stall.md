# One heartbeat with an invented fence stopped the leader for good

**Found by** the model that tested guards. Totals stayed pending after the faulty follower had been restarted.

**Cause.** The leader believed a higher fence without any expiry. It also took the sender of a `Sync` under its own fence as its leader.

**Fix.** A higher fence in a heartbeat counts only while its sender is reachable and repeats it in every envelope. A replica takes a `Sync` only from the leader that the center names,
in the replica's own assignment or in a [signed certificate](../roster-delivery/move-while-cut-from-center.md).

**First attempt.** A `Sync` under a higher fence was deferred until a poll of the center, and believed if the center was unreachable, because a refusal would lose the receipts that only this replica holds.
A follower could then still make a cut-off leader delete its reports. The certificate replaced that code, and saves its round trip in each failover.

**Cost.** A replaced leader without the center resumes its requests if it loses its successor and still reaches a majority.
A leader of an earlier release has no certificate, so a replica refuses it until it has polled the center.

**Test.** `TestFenceInOneHeartbeatDoesNotStopTheLeader`, `TestLeaderTakesNoAppendUnderAFenceThatWasNeverIssued`, `TestFollowerTakesNoAppendFromAnotherFollower`,
`TestReplicaWithoutTheCenterFollowsOnlyACertifiedLeader` and `TestLeaderWithoutTheCenterTakesNoAppendUnderAnInventedFence` in `internal/fog/node`. The last failed without the certificate.
