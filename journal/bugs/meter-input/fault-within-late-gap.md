# Late lines that began within a run of bad samples gave wrong readings

- **Found by** the third model that tested meter input, with a fuzzer.
- **Symptom.** A source skipped some lines and sent them later. If one register was stuck from the first or second of them, the readings lacked that register.
- **Cause.** Late samples have a baseline of their own, and were never compared with the samples around their gap. A stuck export looked idle.
- **Fix.** The checkpoint keeps the sample before the latest gap. A late sample below it, or above the latest one, is refused, unless a fault between them may be a replaced meter.
  An older sample with one higher and one lower register counts as late, and no longer as a clock that was set back.
- **What remains.** The fuzzer's other wrong readings come from inputs that a real home gives too (`TestIndistinguishableInputs`): a register that is frozen between its neighbors, one that falls back by at most its last rise,
  and an export that is 0 from its second sample. Only the latest gap has a lower bound.
- **Cost.** The checkpoint has 4 more bytes, and 8 for each register.
- **Test.** `TestFaultWithinALateGapGivesNoWrongReading` (1,000 seeds) in `internal/operator/meterinput`, which fails without the fix.
