# Valid rows above a wider header were skipped as a title

**Found by** the model that tested files. Three readings were lost without an event.

**Cause.** The row that matched the most columns was taken for the header.

**Fix.** A row above it that names every required column is a second header, and gives an event that names the skipped rows. Refusing the whole file would also lose the rows below.

**Cost.** The skipped rows are recorded only once the file has one header.

**Test.** `TestMisleadingFileGivesOnlyTrueReadings` in `internal/operator/meterinput`.
