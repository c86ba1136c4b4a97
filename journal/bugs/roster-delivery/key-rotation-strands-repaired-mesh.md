# A rotation of the center's keys stranded a mesh that had lost its replicas

- **Found by** the model that tested the operator's tools.
- **How it showed:** within a day of the first roster with new keys, a repaired mesh published 0 of 25 totals.
- **Cause:** only a node that is no replica sent the route under each key, and the repair makes the rendezvous nodes the replicas. The meters could not verify the route without the roster, nor fetch the roster without the route.
- **Fix:** the config has the route under each earlier key. A replica sends all of them in reply to a probe, and at a former replica's address. The leader's notices cover the keys of the rosters that it serves.
- **Cost:** one field of the config. While rosters of two keys are served, a silent meter gets two notices in place of one.
- **Test:** `TestMeshFindsItsSubstitutesAfterARotationOfTheCenterKeys` and `TestRouteNoticesVerifyAfterARotationOfTheCenterKeys` in `simtest`.
