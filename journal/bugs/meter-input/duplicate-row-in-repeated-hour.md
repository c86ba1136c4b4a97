# A duplicated last row of the repeated hour counted in both passes

- **Found by** the second model that tested the input fixes. It was a regression.
- **Symptom.** A file in local time ended in the first pass of the autumn hour, with its last row twice. The total one hour later had that reading too.
- **Cause.** Any two rows with one local time were taken for the two passes.
- **Fix.** Adjacent rows with one time settle nothing, so both are refused.
- **Cost.** That one reading is missing.
- **Test.** `TestRepeatedHourIsResolvedByTheOrderOfTheRows` in `internal/operator/meterinput`, which fails without the fix.
