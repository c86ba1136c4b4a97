# A row for part of an interval was recorded as its whole reading

- **Found by** the model that tested the clients.
- **Symptom.** With rows at 10:00 and 10:05, the second was refused and the first recorded. A final total had 3,858 Wh for 4,120.
- **Cause.** A row between two interval starts counted only as invalid, although it proves that the row before it is partial. The [fix for hourly rows](hourly-rows-recorded.md) had looked only for longer spacings.
- **Fix.** Unless a column states each length, the interval that contains such a row has no reading.
- **Cost.** One mistyped time also costs the reading before it.
- **Test.** "split interval" of `TestMisleadingFileGivesOnlyTrueReadings` in `internal/operator/meterinput`, which fails without the fix.
