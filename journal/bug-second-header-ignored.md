# Rows below a second header were read by the first

**Found by** the model that tested the meter. Joined files in Wh and kWh gave 0 Wh for 400.

**Cause.** A different header counted as one invalid row, which a file may have.

**Fix.** A second header that differs ends the file with an error. Three successive values below 1 Wh also show a part in kWh that has no header.

**Cost.** A column in Wh with three such true values is refused.

**Test.** `TestMisleadingFileGivesOnlyTrueReadings` in `internal/operator/meterinput`.
