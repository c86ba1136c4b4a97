# Behind a NAT, a follower's own outage delayed a total by an interval

**Found by** the model that tested the fog's fixes. A follower regained the center and then took over. A total with one dark meter was published after 17.0 s instead of 3.0 s, with a deadline of 8 s. No release has this bug.

**Cause.** The [fix for paused meters](bug-outage-end-omits-paused-meters.md) took a node's own outage for that of every replica.

**Fix.** A leader assumes no pauses if another one has frozen or settled the interval before the last closed one, which took the center. It checks that at each change of the state, because its first one may be old. The tester's three variants now take 3.0 to 3.3 s.

**Cost.** If that interval is below its floor, the delay remains. A second change of leader after a real outage, before the next reading, can again leave out paused meters.

**Test.** `TestFailoverAfterAFollowersOwnOutageMeetsTheDeadline` in `internal/verify/simtest`, which fails without the fix.
