# Clock steps while a meter is off

A meter sees a step by comparing its wall clock with a monotonic clock that begins at each start. Two things depended on
that, and a test reproduced each.

## A reading lost to the wrong epoch

An ack confirms the roster up to the next interval by the meter's clock, and the meter stored that bound. With a clock
8 intervals ahead that was corrected while it was off, it encrypted under a replaced epoch, and could never encrypt that
reading again (`TestClockCorrectedWhileTheMeterIsOffLosesNoReading`).

| Option | Verdict |
| --- | --- |
| At start, cap the bound by the clock | Fails if the meter was off until the new epoch began. |
| Cap it by the latest reading | Fails if the fast clock also numbered the readings. |
| Put the fog node's interval in the ack | A new wire format. |
| **Do not store the bound** | Chosen. |

Only the last was built. It costs one manifest request and reply per start. Left to the next reading, a neighborhood that
regained power would send all of them at the close, on top of its reports, so the sync runs at a random time before it.

## A short interval reported as full

This one was a leak. For a line without `duration_s`, `fogsum meter` took the interval's length and subtracted the steps
that it had seen. An operator who restarts the meters and steps their clocks meanwhile leaves none to see. The same sum
also counted time that had not passed yet, so a refused line was accepted when its source sent it again after a restart with
the clock set back. Both gave 15 minutes for one observed minute (`TestClockMonitorCountsOnlyObservedTime`).

Only observed time counts now. A source without `duration_s` therefore loses the reading of the interval in which the process
starts. Storing the clock's offset with the boot ID would save it across a restart of the process, but not across a reboot,
and `duration_s` covers both, so that was not built.
