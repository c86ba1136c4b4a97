# Hourly rows were recorded as single intervals

**Found by** the models that tested the meter and files. Each was four times too large, if any two rows of the file were consecutive, or if the rows between them were empty.

**Cause.** The check of the spacing ended at the first consecutive pair.

**Fix.** Rows that have values at two equal gaps in succession are refused, each with an event, unless a column states their length.

**Cost.** A file that lacks exactly every second reading loses the others too. Two hourly rows alone are the input of a gap, and pass.

**Test.** `TestMisleadingFileGivesOnlyTrueReadings` in `internal/operator/meterinput`.
