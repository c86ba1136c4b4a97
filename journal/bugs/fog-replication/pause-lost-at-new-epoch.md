# The totals of an epoch that began during a center outage omitted paused meters

**Found by** the model that tested the fixes. A NAT mesh lacked the center over the whole notice of a rotation, and three totals of the new epoch had 22 of 24 meters. No release has this bug.

**Cause.** The [records of pauses](../collection/outage-end-omits-paused-meters.md) are keyed by epoch and slot, and no node can store one for an epoch that it does not know.

**Fix.** Once an interval has a pause in any epoch of the neighborhood, every missing meter of an epoch without records counts as paused. So does a meter that joins at an unsettled interval.
The tester's script then omitted nothing.

**Rejected.** Mapping the records by meter key costs a search of the roster for each missing meter in each step, and misses the meters that joined.

**Cost.** After such an outage, a dead meter delays the new epoch's totals until 75 s after the next close.

**Test.** `TestEpochThatBeginsInACenterOutageLeavesOutNoPausedMeter` in `internal/verify/simtest`, which fails without the fix.

## Three mistakes in those waits

**Found by** the model that wrote a test for the second rule, and followed two leads from reading the code. All showed in simulated time. That rule first took any meter without a stored address for one that had joined.

| Effect | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| A meter that joined during the outage missed a total | Its first sync request stored its address, which ended the wait before its report | The roster says who has joined | `TestMeterThatJoinsInACenterOutageIsNotLeftOut` |
| A meter that had never called made a total late after each long outage | It had no address either | The same | `TestMeterThatHasNeverCalledDelaysNoTotalAfterACenterOutage` |
| With a cutoff of 100 s, a paused meter that died made the next total late | The wait lasted a burst and a cutoff | For the total whose reading ends the pause, it ends at the last seal time | `TestPausedMeterThatGoesDarkDelaysNoTotalPastItsDeadline` |

**Cost.** None measured.
