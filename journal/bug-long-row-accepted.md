# A number with an unquoted comma was cut at the comma

**Found by** the model that tested the meter. `1,412,` under `wh,note` was read as 1 Wh.

**Cause.** Empty trailing fields were removed before the fields were counted.

**Fix.** A row with more raw fields than the header is refused if two adjacent fields can be one number. Refusing every such row would reject files with trailing separators.
The model that tested the clients then got 0 from `0,412` under `kwh,note`, where the row omits its note. A value and a note that can be one number are now refused too.
Other ignored columns cannot have that rule: `412,230` under `wh,voltage` is an ordinary row.

**Cost.** Rows of whole numbers with a trailing comma that the header lacks are ambiguous, and refused.

**Test.** `TestMisleadingFileGivesOnlyTrueReadings` in `internal/operator/meterinput`.
