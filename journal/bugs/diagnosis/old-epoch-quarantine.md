# A repaired meter stayed out of the late totals of the previous epoch

**Found by** the model that tested the fog, by reading the code. In the simulation, a late total then had 98 of 99 live meters.

**Cause.** Only a new report causes a new test, and an epoch that has ended gets none. A meter that was quarantined as unresponsive at the rotation was released only in the next epoch.

**Fix.** A release repeats that meter's tests without a verdict in the earlier epochs.

**Cost.** Up to three passes for each release.

**Test.** `TestMeterThatIsReleasedInTheNextEpochJoinsTheLateTotalsOfTheLast` in `internal/verify/simtest`.
