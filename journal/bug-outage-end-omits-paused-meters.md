# Behind a NAT, the total in which a center outage ended lacked live meters

**Found by** the model that tested the fixes. It was sealed with 22 of 24. No release has this bug.

**Cause.** A meter that gets no manifest pauses until its next reading. The fog could not ask it, and assumed that every live meter retries by the cutoff.

**Fix.** The leader records the meters from which it withheld a manifest, and a total that lacks one waits for it, for at most an interval and a cutoff.

**What failed.** A new leader does not know of the pauses, and a follower that reaches the center first takes over. On real processes the bug still showed in 3 of 11 runs.
Recording the pause when the request arrives changed nothing: 7 of 16. Handing the pauses over with the collection state has not been tried.

**Cost.** That total is up to one interval late.

**Test.** `TestEndOfACenterOutageBehindANATLeavesOutNoMeter` in `internal/verify/simtest`. `TestFailoverAtTheEndOfACenterOutageLeavesOutNoMeter` is expected to fail.
