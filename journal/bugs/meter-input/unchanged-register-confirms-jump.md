# A bad register sample that occurred twice confirmed itself

**Found by** the model that tested files. A final total was 203,295 Wh for a true 4,120.

**Cause.** A change of 0 on either side counted as confirmation of a jump, and a file was read only one row ahead.

**Fix.** Only a rise on both sides confirms a jump. In a file, each decrease has two explanations: the rows before it are too high, or those after it too low.
The shorter run is refused, and both if they are equally long. Refusing both always would lose a week of readings to one stale value. A run is at most 96 rows,
because a new meter also passes the old one's value at some time. The first version blamed the four good rows after a bad first row, so the file's start now counts as an explanation.

**Cost.** A spike of up to 15 kWh in the newest lines is still accepted: `TestIndistinguishableInputs` shows the same input from a car that starts to charge.

**Test.** `TestNoRunOfBadSamplesGivesAWrongReading` in `internal/operator/meterinput`.
