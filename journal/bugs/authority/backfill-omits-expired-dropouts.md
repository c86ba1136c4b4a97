# A new fog disk got no copy of a dropout that had just expired

- **Found by** the model that tested the center's fixes.
- **Symptom.** After each of three fog disks was replaced, a restore turned four signed dropouts into `restore_hold`.
- **Cause.** A copy is kept for 672 intervals from its arrival, but the backfill counted from its interval. An expired outcome is always older.
- **Fix.** The inventory covers 1,344 intervals. Of the older half, the center sends what it settled in the last 672.
- **Cost.** Up to 672 more reads for each request and neighborhood with a recent withheld outcome. Other neighborhoods skip them, because a restart of the fleet would compute to 10 million reads. Their late totals are therefore fetched only for 672 intervals after their own.
- **Test.** `TestEmptyFogDiskGetsTheCopyOfARecentlyExpiredOutcome` in `internal/center/ledger`, and `TestInventoryListsTheOldestCopyThatTheCenterSends` in `internal/fog/outcomecopy`, which fail without the fix.
