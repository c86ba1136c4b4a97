# A register file that ended in a repeated old sample gave readings of 0 Wh

- **Found by** the second model that tested the clients. It was a regression: `f674837` refuses those rows.
- **Symptom.** A logger repeated a sample from four rows before, to the file's end or for over 96 rows. 8 of 8 totals were 3,708 Wh for 4,120.
- **Cause.** No later row returned to the peak, so only the true rows before the decrease were marked, as a spike. Marked rows are hidden from the
  subtraction, which then saw an idle home.
- **Fix.** Unless the marked rows begin with an implausible jump, either side can be the bad one, so the repeated rows are refused too.
- **Second round.** The model that tested the fix got wrong readings when only one register was stale, and when the run continued in the next file. The cause was the hiding itself.
  Rows that may be true now reach the subtraction, which sees the decrease and stores its suspicion, and only their readings are refused. Hidden rows count as a fault in the checkpoint.
- **Cost.** A vacant home whose file has a plausible spike of several rows loses its zeros until a register changes, as it does on standard input. A decrease in the very last row is taken for one bad sample.
- **Test.** `TestFileThatRepeatsAnOldSampleForLongGivesNoWrongReading` and `TestRestartsAndResendsGiveNoWrongReading` in `internal/operator/meterinput`, which fail without the first and the second fix.
