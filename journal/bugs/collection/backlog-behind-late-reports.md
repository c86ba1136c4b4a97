# Withheld totals waited until a meter had sent every newer report

- **Found by** the second model that tested the changes of sync. `f674837` has it too.
- **Symptom.** A running meter's source stalled for 20 intervals, and then delivered them. Three early totals that needed it were published 6 intervals later.
- **Cause.** The meter had said that it had no report, so the leader did not ask again. Only a report for an open total undid that, and the meter sends its newest first, one at a time.
- **Fix.** A report for a decided total does so too, for the overdue totals before it (`HandleLateReport`). One that is known to be included does not: it only shows a lost ack.
- **Cost.** A meter that really lacks such a reading is asked once more per late report and gap.
- **Test.** `TestBacklogOfAStalledSourceIsFetchedWithinAnInterval` in `internal/verify/simtest` fails without the fix. It has relays: on an unlimited link the 64 reports take under an interval.
