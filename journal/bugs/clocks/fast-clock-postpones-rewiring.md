# An undated feeder change under a fast center clock applied only at that wrong time

- **Found by** the model that tested the center.
- **How it showed:** `neighborhood update --feeder` succeeded while the center was 30 days ahead, and the totals counted toward the former feeder for 30 days. `repair suspend` lasted that much longer too.
- **Cause:** both counted from the center's time.
- **Fix:** the center refuses both while its time is over half an interval ahead of the meters', and names the difference.
- **Rejected:** moving them at the correction. The ledger cannot tell an undated change from one that was scheduled for that day, or when a suspension began.
- **Cost:** they are also refused while most meters' clocks are behind. A change with a date is not. The check needs a leader that has sampled its meters since the center started.
- **Test:** `TestChangeThatCountsFromAFastCenterClockIsRefused` in `internal/verify/simtest`.
