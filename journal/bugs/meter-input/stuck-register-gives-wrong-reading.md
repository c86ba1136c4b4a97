# A register that stayed at a bad value gave readings without its energy

**Found by** the model that tested the meter. Final totals were 870 Wh for 1,270 while the export register still rose.

**Cause.** The guard required that no register had changed, a fall to 0 could pass as a rollover, and a jump upward left no mark.

**Fix.** Each register is suspect from a decrease or a jump until it rises. That alone ended the readings of a home whose idle export register had spiked twice, and the property test
found two more such cases. So a register is trusted again when a step undoes the fault: it returns to its value before the latest rise, which the checkpoint now stores, or to at most 15 kWh above its value before a dip.
A tester of that fix found both kinds of error again. A source that repeats an old sample looked like the end of a spike, so no reading is given while all registers stay unchanged after a fault. And an export
that a home has never used stayed suspect for ever after one bad first sample, so a register other than the first that has never risen is not suspect.

**Cost.** Checkpoint version 2; version 1 is read. A register that has been in use, and is truly reset alone, gives no readings until it rises. Lines that rise from a wrong low value are the input of a replaced meter, and pass.

**Test.** `TestNoRunOfBadSamplesGivesAWrongReading`, `TestSourceThatRepeatsAnOldSampleGivesNoWrongReading`, `TestIdleRegisterDoesNotEndTheReadings`, `TestRepeatedSpikeDoesNotEndTheReadingsOfAnIdleRegister` and `TestCheckpointOfVersion1IsRead` in `internal/operator/meterinput`.
