# One meter's `retry_delay` delayed a mesh's late totals

**Found by** the model that tested the guards (K17). One answer with the largest value held another neighborhood's late total until the next close.

**Cause.** The wait for meters that cannot be asked was the longest delay that any meter had stated in the interval.

**Fix.** It is the second-longest, once two meters have stated one. Until then it is at most 5/8 of the total's age, or 90 s. Two faulty meters can still delay a late total until the next close.
A lower quantile would shorten the wait when few meters have returned, and leave out live ones.

**Cost.** None.

**Test.** `TestScripts/seal/one_meter's_long_retry_delay_does_not_make_it_wait` in `internal/fog/collection`, and `TestRetryDelayOfOneMeterDelaysNoLateTotal` in `internal/fog/node`.
