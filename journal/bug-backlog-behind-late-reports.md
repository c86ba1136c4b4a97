# Withheld totals wait until a meter has sent every newer report

- **Found by** the second model that tested the changes of sync. `f674837` has it too.
- **Symptom.** A running meter's source stalled for 20 intervals, and then delivered them. Three early totals that needed it were published 6 intervals later.
- **Cause.** The meter has said that it has no report, so the leader does not ask again. Only a report for an open total undoes that, and the meter sends its newest first, one at a time.
- **Still open, and not tried.** The leader could call `forgetLacking` also after a report that is too late.
- **Test.** `TestBacklogOfAStalledSourceIsFetchedWithinAnInterval` in `internal/verify/simtest` is expected to fail. It has relays: on an unlimited link the 64 reports take under an interval.
