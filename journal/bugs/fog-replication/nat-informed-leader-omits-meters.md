# Behind a NAT, a lone leader that no longer waited for receipts left out live meters

**Found by** the model that tested the fixes. With 4% loss and no link between any two replicas, 5 of 48 totals lacked 9 readings. No release has this bug.

**Cause.** From the code: [the wait for receipted meters](nat-lone-leader-omits-receipted.md) had also covered meters whose retries go to replicas that cannot pass them on. Its new end removed both.

**Fix.** Such a leader waits until the next burst for a missing meter that has called since the previous close. One run of the script then omitted nothing.

**Cost.** In that partition, a total is late if a meter has just died: by one interval, or by up to five if the other replica takes over for it.

**Test.** `TestDisconnectedMajorityBehindANATWaitsForARecentMeter` in `internal/verify/simtest`, which fails without the fix.
