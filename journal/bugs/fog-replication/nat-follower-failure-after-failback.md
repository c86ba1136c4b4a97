# Behind a NAT, a follower's failure after a failback delayed a total by 12 s

**Found by** the model that tested histories, with 10 meters. No release has this bug.

**Cause.** After a failback, meters send their first attempt to the previous leader, and that is also where their keepalives go. An echo through it made it their preferred replica again, so no holder had a binding to the leader.

**Fix.** A holder whose ack has come through another replica sends a keepalive to the leader too. The leader uses that path once the meter's gateway has failed. The tester's script then added 0.0 s.

**Rejected.** An echo must be able to change the preferred replica, because that is how meters leave a leader whose link has failed.

**Cost.** One more datagram for each relayed ack to a holder before the cutoff. No format changes, and earlier firmware keeps the delay.

**Test.** `TestFailureOfAFollowerAfterAFailbackDelaysNoTotalBehindANAT` in `internal/verify/simtest` added 10 to 15 s without the fix, and adds 2.5 to 2.8 s.
