# The totals of an epoch that began during a center outage omitted paused meters

**Found by** the model that tested the fixes. A NAT mesh lacked the center over the whole notice of a rotation, and three totals of the new epoch had 22 of 24 meters. No release has this bug.

**Cause.** The [records of pauses](bug-outage-end-omits-paused-meters.md) are keyed by epoch and slot, and no node can store one for an epoch that it does not know.

**Fix.** Once an interval has a pause in any epoch of the neighborhood, every missing meter of an epoch without records counts as paused. So does a meter without a stored address, which may have joined during the outage.
That second rule has no test. The tester's script then omitted nothing.

**Rejected.** Mapping the records by meter key costs a search of the roster for each missing meter in each step, and misses the meters that joined.

**Cost.** After such an outage, a dead meter delays the new epoch's totals until 75 s after the next close.

**Test.** `TestEpochThatBeginsInACenterOutageLeavesOutNoPausedMeter` in `internal/verify/simtest`, which fails without the fix.
