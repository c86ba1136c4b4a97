# After a move, a replica without the center relayed reports to the old leader

**Found by** the model that tested the fog's fixes. Behind a NAT, the next two totals took 17.4 and 9.3 s, for a deadline of 6.

**Cause.** The replica took the new leader's certified `Sync`, but still chose the leader for datagrams by its old assignment.

**Fix.** Datagrams and keepalives go to the peer that has synced the neighborhood under a higher fence than the assignment's, while that is reachable.

**Cost.** None.

**Test.** `TestFollowerWithoutTheCenterRelaysToTheCertifiedLeader` in `internal/fog/node`.
