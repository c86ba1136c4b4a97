# After a missed file, a scheduled retirement postponed the next change by weeks

- **Found by** the model that tested the operator's tools.
- **How it showed:** a retirement was applied for 23 days ahead, and an addition missed its time. The next addition then also took effect only in 23 days.
- **Cause:** abandoning a roster needs a new epoch, and a new epoch was moved behind every scheduled change.
- **Fix:** if only removals are scheduled, the epoch starts at the proposed time and lists them.
- **Cost:** the epoch still follows a scheduled join or closure, or more removals than its smallest possible committee may lose.
- **Test:** `TestEpochAfterAMissedFilePrecedesAScheduledRetirement` in `internal/authority`.
