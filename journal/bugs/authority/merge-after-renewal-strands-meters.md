# A merge soon after a renewal withheld every total of its destination

- **Found by** the model that tested the operator's tools.
- **How it showed:** each moved meter that had installed the renewal refused the new roster: its key "would be in use for longer" than 45 days.
- **Cause:** the authority listed the renewal's keys in the destination from an earlier interval. That moved their origin, so the source's epoch outlasted them. The meter checks that, and the authority's tests had no meter.
- **Fix:** both call `roster.OutlastsKey`, and the authority lists no key whose epoch in another neighborhood would outlast it. The merge waits for fresh keys. Letting the meter disregard a cancelled epoch was rejected: it changes a privacy rule, and leaves released firmware stranded. No key's lifetime has changed.
- **Cost:** a merge, split or move of over a tenth is refused for up to a day after a renewal, as in [merge-after-renewal](merge-after-renewal.md). `TestMergeFollowsARenewalBeforeItsMetersUploadAKey` required the bug, and now requires the refusal. So does `TestRenewalCanBeAmendedAndAMergeUndone`, which had passed because its meters had not installed the renewal yet. Without a copy of the archive, the planner cannot see a renewal that another epoch has replaced, and only the authority refuses.
- **Test:** `TestMoveSoonAfterARenewalStrandsNoMeter` and `TestRandomSequencesKeepEveryRunningMeterInItsTotals` in `internal/authority`, both with real meters.
