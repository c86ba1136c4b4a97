# A new leader cleared the meter that had spoiled a total, without probation

**Found by** the model that tested the core. Behind a NAT, the meter was dark until after a failover. One good report cleared it, and its next wrong one spoiled a second total.

**Cause.** Only the leader's memory held the failed total, and who had not proven its report in it.

**Fix.** The record has both for the newest unexplained failure. A new leader, or the next epoch, continues from it.

**Cost.** Three new fields in `Diagnosis`. If a failover or a rotation interrupts the last third of a diagnosis, healthy meters that then cannot be tested for that total go on probation.

**Test.** `TestNewLeaderKnowsWhoHasNotProvenItsReportInAFailedTotal` in `internal/verify/simtest`.
