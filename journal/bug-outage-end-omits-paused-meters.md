# Behind a NAT, the total in which a center outage ended lacked live meters

**Found by** the model that tested the fixes. It was sealed with 22 of 24. No release has this bug.

**Cause.** A meter that gets no manifest pauses until its next reading. The fog could not ask it, and assumed that every live meter retries by the cutoff.

**Fix.** The leader records the meters from which it withheld a manifest, and a total that lacks one waits for it, for at most an interval and a cutoff.

**Cost.** That total is up to one interval late. A new leader does not know of the pauses.

**Test.** `TestEndOfACenterOutageBehindANATLeavesOutNoMeter` in `internal/verify/simtest`.
