# The authority can refuse a proposal that the planner has passed (K18, open)

- **Found by** the model that tested the queue with random sequences.
- **How it showed:** 2 of 1,000 seeds of `TestRandomQueues` end in `under 90% of the meters have an epoch key`.
- **Cause:** a signed file has missed its time, so an amendment becomes a new epoch, which needs keys that the meters have not uploaded yet. Without `--archive`, the planner's inputs are the same whether or not that file was signed.
- **Fix:** none. Letting that epoch share the keys of the abandoned one passed both seeds, but another seed failed in the same way. It would also reuse keys that an epoch in force may have spent, without the exception `stale-key`.
- **Cost:** nothing is lost: the proposal is planned again once the keys are uploaded.
- **Test:** `TestAuthoritySignsWhatThePlannerPassedAfterAMissedRenewal` in `internal/authority`, an expected failure.
