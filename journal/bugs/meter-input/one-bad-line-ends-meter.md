# One bad line or stray quote ended the meter

**Found by** the model that tested the meter. `timeout while reading, retrying` was taken for a header, and one quote cost a file its 199 valid rows.

**Cause.** Any line with the letters `wh` was a header, and any CSV error was fatal.

**Fix.** A header has only words, one of which ends in a unit. A stray quote and a line that is too long cost their own row.

**Cost.** None measured.

**Test.** `TestOneBadLineCostsOneEventWithoutItsValue` in `internal/operator/meterinput`.
