# A merge could not be cancelled soon after it was applied

- **Found by** the model that tested the fixes, as a lead. It repeated on real processes: "under 90% of the meters have an epoch key: 0 of 13".
- **Cause:** the destination lists the meters' next keys, and they upload others only up to a day later.
- **Fix:** if keys are lacking, the meters that return keep those of their current epoch. The new epoch expires with those keys, so none is in use for longer than without the merge.
  The same run now has only complete totals.
- **Cost:** that epoch is shorter. If the keys have expired, the cancellation still waits for uploads.
- **Test:** `TestMergeCanBeCancelledBeforeItsMetersUploadAKey` in `internal/authority` failed without the fix.
