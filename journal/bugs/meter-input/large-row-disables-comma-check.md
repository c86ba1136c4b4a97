# One row of `10,412` made every `1,412` count as 1 Wh

- **Found by** the third model that tested the input fixes. It was a regression of [another fix](long-row-accepted.md).
- **Symptom.** 16 totals had 1 Wh for that meter.
- **Cause.** A value of 10 or more counted as proof that the two columns are separate.
- **Fix.** Values from 10 to 99 prove nothing.
- **Cost.** None.
- **Test.** `TestMisleadingFileGivesOnlyTrueReadings` in `internal/operator/meterinput`, which fails without the fix.
