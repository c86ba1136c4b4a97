# A feeder's rename split the roll-up of its day in two complete ones

- **Found by** the models that tested the clients and as a user, by reading.
- **Symptom.** The day and the month of a rename had one row for each name. Each had a part of the energy and of the peak, and could be `complete` and `final`.
- **Cause.** Roll-ups were grouped by the name of each interval.
- **Fix.** A feeder has one group, which reads the stored sums of each of its names, and has the last name of the period. Those sums are unchanged, so sealed segments need no conversion.
- **Cost.** The two final rows of an earlier rename's period become one with the upgrade.
- **Test.** `TestRenameSplitsNoRollup` in `internal/center/api`.
