# Meters that reached only a follower without the leader were not served

**Found by** the model that tested the fog's fixes. The meters reached only one follower, which had lost the leader but kept the third replica. 12 of 12 totals stayed unpublished, also at `f674837`.

**Cause.** `routeDatagram` relayed only directly to the leader. The follower does not take over either, because its peer reaches the leader.

**Fix.** A replica that reaches both forwards their datagrams, once, and `Relay.gateway` names the follower. The leader's search for a gateway includes such followers, and they fetch the keys of a new roster from the forwarding replica.
A replaced leader forwards too, because a follower without the center may not know its successor. One run of the script then published all 12 totals on time.

**Rejected.** A takeover for an overdue total. Two such replicas would take turns whenever a neighborhood is below its floor.

**Measured** in simulated time, with three replicas, with and without a NAT: all 686 partitions that cut a link between replicas, and leave the center and the meters at least one each. Each lasted 6 intervals.

| Of 4,116 totals | Published during the partition | On time | Omitted readings |
| --- | --- | --- | --- |
| Before | 3,573 | 3,430 | 2 |
| Followers forward | 3,645 | 3,505 | 0 |
| Replaced leaders too | 3,669 | 3,536 | 0 |

In the last row no partition is worse than before.

**Cost.** One optional field between fog nodes, and a second backhaul hop during such a partition. All three nodes need the fix; an earlier one ignores the field.
Such a follower now passes syncs on instead of answering them.

**Tests.** `TestFollowerWithoutTheLeaderServesItsMeters`, `TestFollowerWithoutTheCenterAndTheLeaderRelaysForANewEpoch` and `TestReplacedLeaderWithoutTheCenterForwardsToItsSuccessor` in `internal/verify/simtest`.
`internal/fog/node/forwarding_test.go` has the limits of forwarding. `scenarios/finds/run.py gateway-without-leader-serves-nobody` runs real processes.
