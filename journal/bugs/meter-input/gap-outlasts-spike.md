# After a gap of over a day, a register that fell was accepted at once

- **Found by** the fifth model that tested meter input. `f674837` has it too.
- **Symptom.** A logger was down for 110 intervals, and then read one register too low. Seven totals had 412 Wh for -488.
- **Cause.** The day after which a small decrease is accepted was counted in intervals from the start of the gap.
- **Fix.** Each register counts its equal samples.
- **Cost.** None.
- **Test.** `TestLongGapEndsNoSuspicion` in `internal/operator/meterinput`, which fails without the fix.
