# Meters with a scheduled move kept an outdated route of their destination

**Found by** the model that tested the core. The destination's three fog nodes were replaced during the notice of a merge, and 15 of 15 totals after it were withheld. The fourth release has the bug too.

**Cause.** After the key setup, the destination sends such a meter nothing until the move, so it sees no new generation. From the move on it synced only with the destination, at dead addresses.

**Fix.** After its last reading in the source, a meter syncs with both neighborhoods, and so gets the forward route again. One that was dark at that time asks its former neighborhoods after three unanswered manifest requests.
A sync in every interval was rejected: it would add an exchange for each meter and interval, for up to 90 days.

**Cost.** Two syncs for each moved meter. In the week after a move, an outage makes it retry at both neighborhoods. The tester's script now publishes 15 of 15.

**Test.** `TestScheduledMoveOutlastsTheFogNodesOfItsDestination` in `internal/verify/simtest`, whose cases all fail without the fix.
