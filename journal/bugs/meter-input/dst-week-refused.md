# A file in local time was refused in the week in which summer time ends

**Found by** the model that tested the meter. Eight repeated times in 676 rows exceeded the limit on invalid rows.

**Cause.** Each row's time was parsed alone.

**Fix.** A repeated time that is in exactly two rows takes the instants that keep all rows in order, ascending or descending. Otherwise only these rows are refused.

**Cost.** The rows of a file are held in memory.

**Test.** `TestRepeatedHourIsResolvedByTheOrderOfTheRows` in `internal/operator/meterinput`.
