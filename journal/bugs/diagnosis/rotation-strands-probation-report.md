# A total that needed a report on probation stayed withheld after a rotation

**Found by** the model that tested the fixes of the diagnosis. A meter on probation sent a correct report for the last interval of an epoch, and was dark for four intervals. The floor needed that report, and the total stayed `withheld` after the meter's return.

**Cause.** Since [an earlier fix](dark-probation-meter-spoils-total.md), such a report counts as missing until it passes. Its passes ended while the meter was dark, and only a newer report in the same epoch gave it more.

**Fix.** When a meter on probation passes a test, its reports in the unsettled totals of earlier epochs get further passes. Those in settled totals get none, because ignored passes would renew the probation.

**Cost.** Up to three passes for each such report, each time that the meter passes in the later epoch.

**Test.** `TestReportOnProbationIsTestedWhenItsMeterReturnsInTheNextEpoch` in `internal/verify/simtest`.
