# A meter with a scheduled move used its destination's link settings

**Found by** the model that tested rosters. Behind a NAT, a failover before the move delayed the total to about 190 s.

**Cause.** The meter took `nat`, the timing and its schedule from the neighborhood with the open enrollment, days before the move. It sent each report once, to the dead leader.

**Fix.** It takes them from the neighborhood that enrolls it for the last closed interval.

**Cost.** None.

**Test.** `TestScheduledMoveKeepsTheLinkOfTheSource` in `meter`.
