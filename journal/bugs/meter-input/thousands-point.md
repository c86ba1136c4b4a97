# `1.412` in a column of whole Wh was read as 1 Wh

- **Found by** the model that tested the clients.
- **Symptom.** In a comma-separated file, each reading from 1,000 Wh on was 1,000 times too small, without an event.
- **Cause.** Such a file was assumed to have decimal points.
- **Fix.** A Wh column with whole numbers, whose only points precede exactly three digits, is refused with that cause.
- **Second round.** The model that tested the fix had a true file with the estimate `83.333` refused. Only a value below 10 is now evidence.
- **Cost.** A short file whose true fractions all have that form needs a fourth decimal.
- **Test.** "thousands point" of `TestMisleadingFileGivesOnlyTrueReadings` in `internal/operator/meterinput`, which fails without the fix.
