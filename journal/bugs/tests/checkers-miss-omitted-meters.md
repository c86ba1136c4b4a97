# The checkers accepted totals that kept omitting healthy meters

**Found by** the model that tested the fog. Seven totals in a row lacked 8 to 50 of 300 healthy meters, and no checker saw a violation.

**Cause.** Inclusion was only a figure, which a scenario had to bound with `min_live_included_fraction`.

**Fix.** Both checkers report `live_readings_missing` for the third published total in a row that lacks over 1% of its live readings, and at least 2, beyond those of faulty and dark meters.
A single total is no violation, because a lossy link causes that.

**Cost.** A scenario whose link keeps omitting meters now fails.

**Test.** `TestRepeatedOmissionOfLiveReadings` in `internal/sim/checker` and `internal/verify/audit`.
