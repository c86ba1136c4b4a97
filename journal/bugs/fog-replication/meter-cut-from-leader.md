# A meter that reached both followers but not the leader was left out of nearly every total

**Found by** the model that tested meters. The meter printed `too_late` for as long as the fault lasted.

**Cause.** The meter sends its report once, to the replica that its last ack named. Every request for it took the same dead route.

**Fix.** After two consecutive timeouts of any kind of request, each further one goes through the next replica. The replica through which the meter answers serves it until
the next close, and its acks name that one. The meter is unchanged.

**Cost.** Some requests to dark meters cross the backhaul. If a follower has no route to the meters, one of a meter's four requests is wasted on it.

**Test.** `TestMetersThatTheLeaderCannotReachAreAskedThroughAnotherReplica` in `internal/fog/node`.
