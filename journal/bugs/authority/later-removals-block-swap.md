# Removals after an erasure made an earlier one need an exception

- **Found by** the model that tested the fixes of the authority. The fourth release has it.
- **How it showed:** 7 holders were scheduled to retire on day 53. The retirement of one more today was refused under `holders`.
- **Cause:** the rule counted the final members, and not those at the committee's erasure.
- **Fix:** a holder counts if it leaves before the erasure. The rule counts again when a removal moves forward, or a new epoch postpones the erasure beyond a scheduled removal.
- **Test:** `TestRemovalsAfterAnErasureBlockNoEarlierOne` in `internal/authority` fails without the fix. `TestRemovalCountsOnceItIsBroughtForwardBeforeTheErasure` and `TestReplacementPostponesNoErasureBeyondAScheduledRemoval` check the limit.
