# A short clock error made a meter refuse up to 32 intervals

**Found by** the model that tested the fixes. With 2 of 12 such meters, 25 totals after the correction stayed withheld. No release has this bug.

**Cause.** The fix for old rows evicted first any page that the wall clock called future. Under a clock that was behind, that was the current page.

**Fix.** Eviction by count always takes the earliest page. Pages of the future have a count of their own, so the wall clock can only delay an eviction.

**Cost.** After a clock error, a meter can hold twice the usual 672 readings for up to 7 days.

**Test.** `TestClockErrorEvictsNoCurrentPageOfAFullHistory` in `meter`.
