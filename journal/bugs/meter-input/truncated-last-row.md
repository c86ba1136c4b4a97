# A last row that was cut inside its number was recorded

**Found by** the model that tested files. 41 Wh were reported for 412. The model that tested clients later showed the same for `outage_s` on a line.

**Cause.** Neither reader told a row without a line break from a complete one.

**Fix.** A line without a line break is refused, and so is a last row that ends in or before a column that is used.

**Cost.** A complete last row without a line break is refused too, with an event. The two cannot be told apart.

**Test.** `TestInputCutAtAnyByteGivesNoWrongReading` in `internal/operator/meterinput`.
