# Behind a NAT, a follower's own outage delayed a total by an interval

**Found by** the model that tested the fog's fixes. A follower regained the center and then took over. A total with one dark meter was published after 17.0 s instead of 3.0 s, with a deadline of 8 s. No release has this bug.

**Cause.** The [fix for paused meters](../collection/outage-end-omits-paused-meters.md) took a node's own outage for that of every replica.

**First fix.** A leader assumed no pauses if another one had frozen or settled the interval before the last closed one. The tester's three variants then took 3.0 to 3.3 s, but the delay remained if that interval was below its floor.

**Fix.** A leader assumes nothing from its own outage. It waits only for the meters of which a replica has [recorded a pause](../collection/outage-end-omits-paused-meters.md).

**Cost.** That of those records.

**Tests.** `TestFailoverAfterAFollowersOwnOutageMeetsTheDeadline` and `TestReturnedFollowerMeetsTheDeadlineAfterATotalBelowItsFloor` in `internal/verify/simtest`. The second failed with the first fix alone.
