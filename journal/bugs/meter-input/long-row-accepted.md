# A number with an unquoted comma was cut at the comma

**Found by** the model that tested the meter. `1,412,` under `wh,note` was read as 1 Wh.

**Cause.** Empty trailing fields were removed before the fields were counted.

**Fix.** A row with more raw fields than the header is refused if two adjacent fields can be one number. Refusing every such row would reject files with trailing separators.
The model that tested the clients then got 0 from `0,412` under `kwh,note`, where the row omits its note. A value and a note that can be one number are now refused too.
Other ignored columns cannot have that rule: `412,230` under `wh,voltage` is an ordinary row.

So `1,412` under `kwh,cost` still gave 1 kWh. One row cannot settle that, but its file usually can. A writer that leaves out the cost also writes
a short row for a value without a comma, or a cell such as `087`, which only a fraction is. The file is refused if it has such a row, and none
that shows the two columns to be separate. We did not refuse every file of whole kWh: `0,230` under `kwh,voltage` is a vacant home.
That missed the first case, a single `1,412` among rows of `1.412,0.35`. Such a row is refused if its cost has three digits and another has a point.
A file with no such sign is well-formed CSV that says 1 kWh at a cost of 412, and is read so.
The model that tested this fix saw true files of under 100 Wh refused, before a customer number or a voltage. In Wh, the rule now needs a value below 10 and a group of exactly three digits.

**Cost.** Rows of whole numbers with a trailing comma that the header lacks are ambiguous, and refused.

**Test.** `TestMisleadingFileGivesOnlyTrueReadings` in `internal/operator/meterinput`. Its three cases of an omitted cost or voltage fail without the rule for files.
`TestOrdinaryFileIsNotTakenForAMisleadingOne` has the files that must pass.
