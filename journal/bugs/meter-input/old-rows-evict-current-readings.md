# Old rows evicted the newest readings

**Found by** the model that tested the meter. 29 totals were lost, and the meter refused the present for hours.

**Cause.** Eviction by count took the page that had been recorded first.

**Fix.** It takes the earliest, and [counts pages of the future apart](../clocks/clock-step-evicts-newest-page.md). Eviction by age still follows the uptime.

**Cost.** None measured.

**Test.** `TestOldRowsEvictNoNewerReading` in `meter`.
