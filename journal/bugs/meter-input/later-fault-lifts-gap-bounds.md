# A fault after a gap removed the lower bound of its late samples

- **Found by** the fourth model that tested meter input. It was a remainder of [another fix](fault-within-late-gap.md).
- **Symptom.** After one failed read, late lines with an export of 0 gave five readings of 412 Wh for -488.
- **Cause.** Any later fault counted as a possible replacement between the bound and the late sample.
- **Fix.** The bound holds if the stored span without faults contains both. A second later fault moves that span, and the late samples are then refused anyway.
- **Cost.** None.
- **Test.** `TestFaultAfterAGapKeepsItsLowerBound` in `internal/operator/meterinput`, which fails without the fix.
