# A second restart restored readings that the first had forgotten

- **Found by** the model that tested [the previous fix](restart-restores-mislabelled-reading.md).
- **Symptom.** A clock was ahead twice by one offset, and right from a restart on. After another restart, about that offset later, three totals had the energy of other intervals.
- **Cause.** The first start forgot the dropped readings only in memory. The record kept them, with the wrong wall time.
- **Fix.** That start writes the record.
- **Cost.** One write.
- **Test.** The case `wrong again, and two restarts` of `TestDroppedReadingIsRestoredOnlyIfBothClocksAgreeWithIt` in `meter`, which fails without the fix.
