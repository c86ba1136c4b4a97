# One irregular row defeated each of three checks of a readings file

- **Found by** the model that tested the clients.
- **Symptom.** A register with one failed read of 0 passed for readings: 123,708 Wh for 4,120. Hourly rows around a missing hour passed for quarters. Four empty rows in the skipped hour of spring ended the meter.
- **Cause.** The checks required a column that never fell, two equal gaps, and a valid time even in a row without a value.
- **Fix.** Ten small rises outweigh one decrease. Two gaps need only a common factor. An empty row at a skipped or repeated local time is a missing reading.
- **Second round.** The model that tested the fix showed both costs below on real processes. They stay, because those files can also be the misleading ones.
- **Cost.** A load above 15 kWh an interval that rises ten times as often as it falls is refused, as is a row between gaps of, say, 2 and 4 intervals.
- **Test.** `TestMisleadingFileGivesOnlyTrueReadings`, `TestFailedReadLetsNoRegisterPassForReadings` and `TestEmptyRowsOfTheSkippedHourAreMissingReadings` in `internal/operator/meterinput`, which fail without the fix.
