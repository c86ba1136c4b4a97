# Rows below a second header were read by the first

**Found by** the model that tested the meter. Joined files in Wh and kWh gave 0 Wh for 400.

**Cause.** A different header counted as one invalid row, which a file may have.

**Fix.** A second header that differs ends the file with an error, and so does any later row that has the name of a unit in place of an energy, which a tester of the fix added.
Three successive rows with under 1 Wh in all also show a part in kWh that has no header. Counting each column alone refused a solar home for its dusk and dawn.

**Cost.** A file in Wh with three such true rows is refused.

**Test.** `TestMisleadingFileGivesOnlyTrueReadings` in `internal/operator/meterinput`.
