# Three healthy replicas of five replaced a leader without the center only after the deadline

**Found by** the model that tested the core. The leader and one follower lost the center, and the leader also lost the other three. The next total took 6.8 s, or 10.2 s behind a NAT, for a deadline of 6 s.

**Cause.** If only peers without the center reached the leader, a follower [waited for an overdue total](follower-trusts-leader-without-center.md), lest it and a leader with the center replace each other for ever.

**Fix.** It takes over at once if it and its peers with the center are a majority. Any two such majorities share a replica, which reaches the new leader and has the center, so nobody takes the mesh back by this rule.
Meshes of up to four replicas behave as before. A heartbeat field with the leader's state would have changed the protocol.

**Cost.** That majority also replaces a leader that has the center, once, as it does if no peer reaches the leader.

**Test.** The case `leader without it` of `TestMajorityWithTheCenterReplacesAnUnmonitoredLeaderBeforeTheDeadline` in `internal/verify/simtest` fails without the fix. `scenarios/finds/run.py majority-waits-for-overdue-total` runs it on real processes.
