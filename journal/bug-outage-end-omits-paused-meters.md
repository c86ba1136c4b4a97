# Behind a NAT, the totals of a center outage lacked live meters

**Found by** the model that tested the fixes. The total in which the outage ended was sealed with 22 of 24. No release has this bug.

**Cause.** A meter that gets no manifest pauses until its next reading. The fog could not ask it, and assumed that every live meter retries by the cutoff.

**First fix.** The leader records the meters from which it withheld a manifest, and a total that lacks one waits for it. A new leader knows of no pause, and a follower that reaches the center first takes over,
so the bug still showed in 3 of 11 runs on real processes. Recording the pause when the request arrives changed nothing: 7 of 16.

**Fix.** Each replica knows that it has had the outage itself. If that outlasted its horizon, it assumes that any missing meter may be paused, and the totals of the closed intervals wait for the next reading.
A handover of the pauses was rejected: it misses a leader that crashes right after its reply, and a follower that answers alone. The first fix stays for shorter outages, in which a restarted meter can pause.

**Result.** With 24 meter processes, a center that is stopped for five intervals and a leader that is killed at its return, 2 of 2 runs had totals of 22 meters before, and 0 of 2 after.

**Cost.** Behind a NAT, a total of such an outage that lacks a dark meter is sealed 75 s after the next close. A node that restarts in the last two intervals of the outage, and then leads at once, does not know of it.

**Tests.** `TestEndOfACenterOutageBehindANATLeavesOutNoMeter`, and `TestFailoverAtTheEndOfACenterOutageLeavesOutNoMeter`, which fails without the second fix, in `internal/verify/simtest`.

**Still open.** `TestSecondFaultAtTheEndOfACenterOutageLeavesOutNoMeter` in `internal/verify/simtest` is an expected failure for the late restart, and for [a second change of leader](bug-returned-follower-delays-total.md).
