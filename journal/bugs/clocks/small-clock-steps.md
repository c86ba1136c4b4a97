# A clock that was corrected in small steps left its readings mislabelled

**Found by** the model that read the changes of sync, from the code. In process, a dark meter that was an interval behind and was corrected by 30 s a minute reported a reading for the wrong interval.

**Cause.** The fix of [mislabelled readings](mislabelled-reading.md) took any difference of up to the cutoff between the wall clock and the monotonic timer for drift, however little time had passed.

**Fix.** Only 2 s and 5% of the elapsed time count as drift, and at most the cutoff. A meter with a waiting reading compares its clocks every quarter of an interval, so it counts every step of 14 s or more.

**What remains.** A slower correction looks like a drifting timer under a right clock, whose readings must be kept.

**Cost.** Timers that a hypervisor stops repeatedly for under the cutoff now add up too. A true unencrypted reading is lost if that reaches half an interval while it waits.

**Test.** `TestSmallClockStepsAddUpAndDriftDoesNot` in `meter` fails without the fix.
