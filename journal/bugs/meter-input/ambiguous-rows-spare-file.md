# A file with many unquoted commas was no longer refused

- **Found by** the fourth model that tested meter input. It was a regression of [another fix](whole-cost-refuses-file.md).
- **Symptom.** Rows such as `0,1,300` were refused, but `1,412,0` became -411 Wh.
- **Cause.** Ambiguous rows had been exempted from the limit of invalid rows. Yet many of them are the only sign that the others are misread.
- **Fix.** The exemption is undone.
- **Cost.** A true file with many rows such as `2,150` under `kwh,cost`, and another with three decimals, is refused with a message that names the cause.
- **Test.** `TestMisleadingFileGivesOnlyTrueReadings` in `internal/operator/meterinput`, which fails without the fix.
