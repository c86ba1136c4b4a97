# A deletion during the first copy made partial sums complete

- **Found by** the model that tested the clients.
- **Symptom.** `feeder_load` was complete with one of two neighborhoods, for good.
- **Cause.** Pending rows began at `totals_from`, which was read after the page. The page still had earlier totals.
- **Fix.** They begin no later than the page's earliest uncovered total. That alone is not enough, because the page that was read ahead can have still earlier ones. So the export drops that page whenever it has skipped deleted intervals.
- **Cost.** One page is read twice, in a first copy under a retention.
- **Test.** `TestDeletionDuringTheFirstCopyLeavesNoPartialSumComplete`.
