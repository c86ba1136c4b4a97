# The metrics port named quarantined meters

**Found by** the model that tested the guards. The port needs no token, and a quarantined meter is a missing one.

**Cause.** The series had a label `meter`.

**Fix.** It counts the meters of a neighborhood.

**Cost.** The alert no longer names the meter. `fogsum status` does.

**Test.** `TestFaultyMeterIsNamedWithItsRemedyUntilItIsRepaired` in `internal/verify/operationstest`.
