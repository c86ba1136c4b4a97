# One heartbeat with an invented fence stopped the leader for good

**Found by** the model that tested guards. Totals stayed pending after the faulty follower had been restarted.

**Cause.** The leader believed a higher fence without any expiry. It also took the sender of a `Sync` under its own fence as its leader.

**Fix.** A higher fence counts only while its sender is reachable and repeats it in every envelope. A leader ignores a `Sync` under its own fence.
Still open: a `Sync` under a higher, invented fence. A replica without the center cannot tell it from that of a new leader.

**Cost.** A replaced leader without the center resumes its requests if it loses its successor and still reaches a majority.

**Test.** `TestFenceInOneHeartbeatDoesNotStopTheLeader` and `TestLeaderTakesNoAppendUnderItsOwnFence` in `internal/fog/node`.
`TestLeaderTakesNoAppendUnderAFenceThatWasNeverIssued` is expected to fail.
