# Roll-ups were final inside a hold that an earlier release had begun

- **Found by** the model that tested the tools, by reading.
- **Symptom.** The held range was empty, so roll-ups read `final` while an import could still move totals between feeders. This was shown on the ledger, not on processes.
- **Cause.** Such a hold has no `HeldFrom`. `FindHeldRange` skipped it, while the import treated it as open. A further restore kept the zero.
- **Fix.** It counts from the neighborhood's first interval.
- **Rejected.** Treating it as dismissed keeps the backup's feeders for good, so that roll-ups differ from those before the restore. The conversion cannot find the true start, because it reads no outcomes.
- **Cost.** Until that hold is imported or dismissed, no earlier roll-up of a feeder, a substation or the fleet is final.
- **Test.** `TestHeldRangeCoversAHoldOfAnEarlierRelease` in `internal/center/ledger`, which fails without the fix.
