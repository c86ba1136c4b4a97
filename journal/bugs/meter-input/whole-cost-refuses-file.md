# Two true rows of `2,150` cost a whole file

- **Found by** the third model that tested the input fixes. It was a regression of [another fix](long-row-accepted.md).
- **Symptom.** A file at 75 a kWh was refused.
- **Cause.** Each such row could be 2.150 kWh without a cost, and counted as invalid.
- **Fix.** The rule needs another value with three decimals. Exempting its rows from the limit of invalid rows [gave wrong readings](ambiguous-rows-spare-file.md).
- **Cost.** In a file with three decimals such a row is still refused, and so is a file with many (`ambiguous-rows-refused`).
- **Test.** `TestOrdinaryFileIsNotTakenForAMisleadingOne` in `internal/operator/meterinput`, which fails without the fix.
