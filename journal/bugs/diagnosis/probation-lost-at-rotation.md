# Probation did not cross an epoch boundary when a total was late

**Found by** the model that tested the core. A meter with a wrong report on each side of a rotation spoiled two totals.

**Cause.** Each epoch has its own diagnosis. The next one copied the record once, at its start, and nothing went to an earlier one.

**Fix.** A probation that starts in one epoch also starts in every later one that has begun, and in every earlier one with an unsettled total.

**Cost.** None beyond the tests.

**Test.** `TestProbationFromALateTotalHoldsInTheNextEpoch` and `TestProbationHoldsInALateTotalOfThePreviousEpoch` in `internal/verify/simtest`.
