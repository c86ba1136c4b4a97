# Meters that reach only a follower without the leader are not served (open)

**Found by** the model that tested the fog's fixes. The meters reached only one follower, which had lost the leader but kept the third replica. 12 of 12 totals stayed unpublished, also at `f674837`.

**Cause.** `routeDatagram` relays only directly to the leader. The follower does not take over either, because its peer reaches the leader.

**Not fixed, and not attempted.** It needs a relay over two hops, or a takeover for an overdue total. The second would let two such replicas take turns whenever a neighborhood is below its floor.

**Tests.** `TestFollowerWithoutTheLeaderServesItsMeters` in `internal/verify/simtest` is an expected failure. `scenarios/finds/run.py gateway-without-leader-serves-nobody` shows it on real processes.
