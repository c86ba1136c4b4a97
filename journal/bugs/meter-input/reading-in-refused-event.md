# A `refused` event printed a reading

**Found by** the model that tested the meter. A row with another separator appeared whole, as a bad time.

**Cause.** Package `table` quotes the field in its errors.

**Fix.** Errors about times and numbers name only the row and the column.

**Cost.** The user must look the row up.

**Test.** `TestOneBadLineCostsOneEventWithoutItsValue` in `internal/operator/meterinput`.
