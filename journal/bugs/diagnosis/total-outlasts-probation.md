# A wrong report spoiled a total that outlasted its meter's probation

**Found by** the model that fixed diagnosis. A total stayed below its floor for 101 intervals, the leader changed, and the total became `undecodable`.

**Cause.** Verdicts are in the leader's memory. Its successor tested a report before the seal only while the meter was on probation, which ends after 96 intervals. A total can wait for 672.

**Fix.** The record keeps the meters whose probation has ended, with the interval of the last end, until all earlier totals are settled. Their reports for those totals need a test.

**Rejected.** Prolonging the probation needs no new field, but would test a repaired meter in every interval, and deny it receipts, for up to 7 days.

**Cost.** Two new fields in `Diagnosis`. An earlier release ignores them.

**Test.** `TestWrongReportJoinsNoTotalThatOutlastsItsProbation` in `internal/verify/simtest`.
