# Followers without the center relayed nothing for a new neighborhood

**Found by** the model that tested the fog's fixes. Both followers lacked the center, and a split moved 3 meters that reached only them. 8 of 8 totals of the new neighborhood stayed unpublished, also at `f674837`.

**Cause.** `routeDatagram` asked for the leader's keys only if it had a group with a config for the neighborhood, and only the center's assignment created one.

**Fix.** The leader's `Sync` already has the center's certificate for the neighborhood. A follower without the center takes the sender of the newest one as its leader, fetches the members' keys, and relays.
It does the same for an assigned neighborhood whose config it has yet to fetch. One run of the script then published all 8 totals.

**Cost.** No new message. The follower still refuses the `Sync`, because it does not know the neighborhood's mesh, so reports get no receipt until a majority has the center.
It needs a direct connection to the leader.

**Tests.** `TestFollowersWithoutTheCenterRelayForANewNeighborhood` in `internal/verify/simtest` fails without the fix in all four cases. `TestFollowerLearnsOfANeighborhoodOnlyFromItsNewestCertifiedLeader` in `internal/fog/node` has the certificates.
`scenarios/finds/run.py followers-ignore-new-neighborhood` runs real processes.
