# A mesh that lost all of its replicas never returned

**Found by** an independent history test, in 4 of 4 runs on real processes. The operator assigned three other nodes to a mesh without a NAT, and no report arrived for 26 intervals.

**Cause.** A [route notice](k3-dark-meter-stays-missing.md) followed only a request to a silent meter, and waited in the collector's queue. If no meter answers, the collector counts as down.
It then gets only echoes, which count no miss, and its queues wait for an answer. That answer needed the notice. The earlier test had one dark meter among live ones.

**Fix.** A meter that the leader has never heard also qualifies while its collector is down, and its notice then travels with the echo instead of waiting in the queue.
The first meter that follows one ends the outage, and the others get theirs from the queue.

**Rejected.** Notices to all meters at once. A new leader cannot tell this case from a mesh that has collapsed under load, and the echoes' rate is the only one that is known to be harmless there.

**Cost.** While a link is down under a leader that has never heard it, each echo is followed by one notice, at most one per meter and interval.

**Test.** `TestMeshReturnsAfterTheLossOfAllItsReplicas` in `internal/verify/simtest` fails in 4 of 4 seeds without the fix.
