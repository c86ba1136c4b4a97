# The race detector crashed in the tests of snapshot lanes

- **How it showed:** `ThreadSanitizer: CHECK failed` ended the tests of `consensus` in two of two full runs. We first blamed the overloaded machine.
- **Cause:** the in-memory network delayed each segment with `time.After`. A receive from an expired timer runs that timer on the receiving goroutine, and all timers of a `synctest` bubble share one race context
  (`unlockAndRun` in the runtime; Go issue 78156 has the same symptom). With several lanes, goroutines did that at the same time.
- **Fix:** the network sleeps until the same arrival time. No test changed.
