# A meter reported the readings of a wrong clock after that clock was corrected

Fixed by the [label gate](../../meter-clocks.md), which replaced the rules below.

**Found by** the model that fixed [fast-clock-reading-published](fast-clock-reading-published.md). The fog refuses a premature report, but sees none while the meter is dark.

**Cause.** A waiting reading kept its interval number, and nothing about the clock that had given it.

**Fix.** The meter sums the steps of its wall clock against the monotonic timer, and stores the sum with each unencrypted reading. A change of over half an interval shows that the clock was wrong either then or now.
Dropping at once would lose true readings in the second case, so the meter asks a fog node for the time, and drops the reading only if that contradicts it too.

- A restart counts as a step from the last stored wall time, which the meter saves four times per interval while such a reading waits.
- The downtime is then part of the sum, so only a negative one is evidence against a reading from before the restart. Otherwise a clock that starts in 1970 and is set right would cost the whole backlog.
- A reading that is not recorded near its close, or comes from a file, was numbered by another clock, and is exempt.
- Go's monotonic clock stops while Linux is suspended, which looks like a step. `Client` adds that time. This was not tested with a real suspension.

We suspected that the request for the time could stall a sync. From the code it cannot at the default timing: a slow reply is requested again at once, and only a link on which every exchange takes over 225 s never passes.
A fog node of the fourth release lacks the section, but the upgrade replaces those before any firmware.

**Cost.** A new section, one round trip after a step, and four small writes per interval while a meter is dark. A true unencrypted reading [waits](../collection/unfetched-readings-after-faults.md) while the meter's and the center's clocks
are both stepped wrongly. It is lost if a hypervisor stops the meter's timers for over half an interval.

**What remains.**

| Wrong | The same input with a right clock |
| --- | --- |
| The clock is an interval ahead, and is corrected during two intervals without power. | One interval without power |
| It is behind, and is corrected at a restart. | A longer time without power |
| It is behind, is corrected, and the meter then restarts. | It is right, steps ahead, and is corrected during a longer time without power. |
| It is behind or ahead, and is never corrected. | The center's clock is wrong. The fog refuses a report that the other meters call premature. |
| It is corrected by under half an interval. | It steps that far from the right time. Most of the reading belongs to its interval, so it is kept. |

The first two readings of an outage are encrypted at once, and the meter cannot know whether the fog has them.

**Tests,** in `meter`. `TestReadingUnderAWrongClockIsNotReportedAfterAnOutage` and `TestClockStepDropsOnlyMislabelledReadings` fail without the fix.
`TestClockThatIsCorrectedDuringALongerDowntimeLeavesNoEvidence` shows that both sides of the first row store the same bytes, and `TestClockThatIsCorrectedWithoutPowerMislabelsNoReading` is expected to fail.
