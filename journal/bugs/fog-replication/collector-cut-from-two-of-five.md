# With five replicas, a collector that reached three was left out

**Found by** the model that tested the core. With a round trip of 5.5 s, 9 of 10 totals lacked that collector's meters.

**Cause.** A collector counted as cut off after two gateways had failed, whatever the number of replicas.

**Fix.** Once it is down, each echo goes through two other gateways of five, so that a majority has failed by then. The collector adopts the one that gets an answer.

**Cost.** With five replicas, twice the echoes to a collector that is down.

**Test.** `TestCollectorThatReachesThreeOfFiveReplicasIsIncluded` in `internal/fog/node`.
