# A low sample near the end of a file cost the true rows before it

- **Found by** the model that tested [the fix for jumps](jump-before-low-run.md), whose regression it is.
- **Symptom.** At 9 kWh per interval, one low sample in the last row but one cost 10 more readings. None was wrong.
- **Cause.** The rise after the last row counted as 0, so two ordinary intervals looked like a jump.
- **Fix.** An adjacent rise that does not exist is ignored.
- **What remains.** A bad sample at the moment when a load of over 7.5 kWh starts or stops still looks like a jump beside a bad sample, and both runs are refused.
- **Test.** `TestLowSampleNearTheEndOfAFileCostsOnlyItsOwnReadings` in `internal/operator/meterinput` fails without the fix, as does the script of this name.
