# A long table put values under the wrong headings

- **Found by** the model that tested answers and exports.
- **Symptom.** After 1,000 rows, `INCLUDED` had the reactive energy.
- **Cause.** Each block chose its optional columns, and only the first had headings.
- **Fix.** A block with a further column repeats the headings.
- **Cost.** None.
- **Test.** `TestTableRepeatsItsHeadingsForALateColumn`.
