# A neighborhood's first day had no roll-up if the range ended before its first interval

**Found by** the model that tested files. The answer was status 200 without a row.

**Cause.** The range was clamped to the first interval, and found empty, before it grew to whole periods.

**Fix.** It is compared with the end of the last period.

**Cost.** None.

**Test.** `TestNeighborhoodRollupCoversItsWholePeriod` in `internal/center/api`.
