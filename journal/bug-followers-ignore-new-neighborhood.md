# Followers without the center relay nothing for a new neighborhood (open)

**Found by** the model that tested the fog's fixes. Both followers lacked the center, and a split moved 3 meters that reached only them. 8 of 8 totals of the new neighborhood stayed unpublished, also at `f674837`.

**Cause.** `routeDatagram` asks for the leader's keys only if it has a group for the neighborhood, and only the center's assignment creates one.

**Not fixed, and not attempted.** A follower would have to learn from its leaders which mesh has an unknown neighborhood.

**Tests.** `TestFollowersWithoutTheCenterRelayForANewNeighborhood` in `internal/verify/simtest` is an expected failure. It enrolls new meters; `scenarios/finds/run.py followers-ignore-new-neighborhood` shows the split on real processes.
