# Meters dropped true readings while their clocks and the center's were wrong

**Found by** 55,000 seeds of `TestSeeds` from 8300000, at `91dbb27`.

**Symptom.** `no_lost_total` in seeds 8302528, 8303678, 8311295, 8312383, 8319543, 8322864, 8325178, 8330841, 8331043, 8334526 and 8340368: a total stayed below its floor for ever.

**Cause.** We suspected five changes of the fog's collection, because the checker says that the meters "have readings". They had none: each trace has the event `dropped`.
It is a regression of the fix for [mislabelled readings](../clocks/mislabelled-reading.md). A right clock stepped while a reading waited for its roster. The meter asked for the fog's time, the center's clock was wrong too, and the meter gave up the reading for good.
One faulty time server can do that to a whole neighborhood.

**Fix.** The meter remembers a dropped reading until its eviction. If the step is undone, it asks for the fog's time again, once per interval, and restores the reading when both agree with it. That reading has never been encrypted, so it still has one report.

| Option | Result |
| --- | --- |
| Drop only if the fog's time equals the wall clock | Not built: a common time server gives both the same error. |
| Restore without the fog's time | Not built: a clock that alternates between two sources would release wrong readings. |
| Keep the dropped readings in memory | 9 of the 11 seeds pass. In the others the meter restarts between its correction and the next fog's time. |
| Store them in the clock's record (chosen) | All 11 pass. |

A start hides how much of its step is downtime, so only a reading whose step is already undone survives it, and only a short one. A wider rule [gave wrong totals](../clocks/restart-restores-mislabelled-reading.md).

**Cost.** 12 bytes per dropped reading. A true reading is still lost if the meter restarts while both clocks are wrong, or is off for over half an interval before both are right. Such inputs equal those of [what remains](../clocks/mislabelled-reading.md).

**Tests.** `TestDroppedReadingIsRestoredOnlyIfBothClocksAgreeWithIt` in `meter` and `TestReadingsAreFetchedSoonAfterRandomFaultsHaveHealed` in `internal/verify/simtest` fail without the fix.
