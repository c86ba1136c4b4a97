# A forwarding replica without the center dropped a new neighborhood's datagrams

**Found by** the model that tested the fog's fixes. One follower lacked the center, the other lacked the leader, and a split moved three meters that reached only the second. 2 or 3 of 8 totals of the new neighborhood were late.

**Cause.** A group that [only the leader had announced](followers-ignore-new-neighborhood.md) had no replicas, so it forwarded for none. Before [forwarding](gateway-without-leader-serves-nobody.md), the gateway could escape by taking over before the split.

**Fix.** Such a group forwards for the replicas of every mesh that this node shares with its leader.

**Tests.** `TestReplicaWithoutTheCenterForwardsForANewNeighborhood` in `internal/verify/simtest`, and `scenarios/finds/run.py forwarder-drops-new-neighborhood`.
