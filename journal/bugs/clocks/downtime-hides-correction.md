# A downtime cancelled the correction of a fast clock

- **Found by** the model that checked a history against the promises. `f674837` has it too.
- **Symptom.** A dark meter's clock was 15 intervals ahead, and was corrected. The meter was then off for as long. Three totals had the energy of other intervals.
- **Cause.** The [sum of steps](mislabelled-reading.md) includes downtime, which cancelled the step back. So did a downtime before the correction.
- **Fix.** A start's step forward of up to 7 days no longer counts for a waiting reading. A longer one is more likely a clock that returns from 1970.
  A right clock that steps back and is corrected without power gives the same steps. So a reading is exempt if an earlier [final ack](true-report-called-premature.md) showed that its clock was not ahead.
- **Cost.** One byte per waiting reading, and a start rewrites those that are not exempt. Without such an ack, which [outlasts a short restart](fast-boot-drops-backlog.md), a true reading is now lost if the clock later steps back, and forward during a downtime.
- **Tests.** `TestDowntimeDoesNotCancelTheCorrectionOfAFastClock` in `meter` fails without the fix, as does the script of this name. `TestTrueReadingWithoutAnEarlierAckOutlastsACorrectionWithoutPower` is expected to fail.
