# A restart restored readings that were rightly dropped

Fixed by the [label gate](../../meter-clocks.md), which replaced the rules below.

- **Found by** the model that tested [the return of dropped readings](../collection/unfetched-readings-after-faults.md), whose regression it is.
- **Symptom.** A clock was behind twice by the same offset, and right after a restart. Three totals had the energy of other intervals.
- **Cause.** We took a start's whole step forward for downtime, although a part can be a correction.
- **Fix.** A start forgets the dropped readings, except those that the wall clock agreed with, if its step is forward and within the tolerance. That step then counts.
- **Cost.** A true reading is lost if the meter restarts while its clock is wrong, or is off for longer before the center's is corrected.
- **What remains.** A clock that is ahead twice by one offset, and is then corrected during a downtime of about that length. It is the first row of [mislabelled-reading](mislabelled-reading.md).
- **Test.** Two cases of `TestDroppedReadingIsRestoredOnlyIfBothClocksAgreeWithIt` in `meter` fail without the fix, as does the script of this name.
