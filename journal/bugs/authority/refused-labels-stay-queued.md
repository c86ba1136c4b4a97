# Labels that the rule `groups` refuses stayed in the queue

- **Found by** the model that tested the operator's tools.
- **How it showed:** after swaps had ended the subtotals, each sync asked for a signature that signed nothing.
- **Cause:** the planner queued the labels whatever its review said, and removed only those that a roster had.
- **Fix:** it drops labels that its review refuses, and those of a few meters once the subtotals have ended. **Open** without a copy of the archive: only that says which meters are newcomers, so a sync with the column proposes the labels again.
- **Cost:** none.
- **Test:** `TestLabelsThatTheRuleRefusesLeaveTheQueue` in `internal/authority`. `TestRefusedLabelsLeaveTheQueueWithoutTheArchive` is expected to fail.
