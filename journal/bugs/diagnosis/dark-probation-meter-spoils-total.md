# A meter on probation that went dark after its report spoiled a second total

**Found by** the model that tested the core. A meter on probation sent another damaged report and went dark, while 10% of the others were dark too. The total was `undecodable` just after the cutoff.

**Cause.** One ignored pass ended the wait for its test, and the total kept the untested report because its floor needed it.

**Fix.** The report counts as missing until it passes, so the total is withheld provisionally. The meter's next report gives its earlier ones in open totals further passes.

**Wrong guess.** We first kept the total sealed while it waited. The first meter to return then completed its floor, and it was frozen without the eight that returned with it.

**Cost.** If no meter returns, the total expires, although the report may be right.

**Test.** `TestTotalThatNeedsADarkMeterOnProbationWaitsForItOrForOthers` in `internal/verify/simtest`.
