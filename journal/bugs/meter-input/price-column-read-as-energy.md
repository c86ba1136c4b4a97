# `Export (€/kWh)` was read as energy

**Found by** the model that tested files. 0.08 €/kWh was subtracted as 80 Wh in every row.

**Cause.** Headers were matched after their symbols had been dropped.

**Fix.** A header with a currency sign, a percent sign or a dash that joins no two words matches no energy column, so the file is refused for an unknown column. The minus covers `T2 kWh-`, which the model that tested clients saw added as import.

**Cost.** None measured.

**Test.** `TestMisleadingFileGivesOnlyTrueReadings` in `internal/operator/meterinput`.
