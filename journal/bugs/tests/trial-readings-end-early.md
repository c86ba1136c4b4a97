# A trial meter that started long after its `keygen` had no current readings

**Found by** the model that read the changed tests. It affected no release.

**Cause.** [A fix of a test](tests-race-on-busy-cores.md) let the 720 readings of `fogsum-trial meters` begin at the `keygen`. With the trial's intervals, all of them were in the past 72 minutes later.

**Fix.** They end 720 intervals after the meter's start again, and begin at most 720 before it.

**Test.** `TestTrialMeterWithAnOldKeygenHasFutureReadings` in `internal/verify/operationstest` fails without the fix.
