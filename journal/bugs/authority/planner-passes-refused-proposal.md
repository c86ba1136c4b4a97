# The authority can refuse a proposal that the planner has passed (K18, open)

- **Found by** the model that tested the queue with random sequences.
- **How it showed:** 2 of 1,000 seeds of `TestRandomQueues` end in `under 90% of the meters have an epoch key`.
- **Cause:** a signed file has missed its time, so an amendment becomes a new epoch, which needs keys that the meters have not uploaded yet. Without `--archive`, the planner's inputs are the same whether or not that file was signed.
- **Partial fix:** the planner also replays an overdue queue as if it had been signed in time, and warns of the exceptions that follow, such as `stale-key`. `TestPlannerWarnsOfStaleKeysAfterAQueuedRotationIsMissed` and `TestPlannerWarnsOfDiscardingAQueuedSplit` failed without that. If the proposal was never signed, the warning is needless.
- **What remains:** renewals and withdrawn proposals are not in the queue, and a refusal that depends on an overdue move is not predicted. A planner that assumed the worst would refuse valid swaps wherever a tenth of the meters are dark, which is where they are needed. With `--archive` it knows (`TestPlannerWithTheArchiveKnowsOfAMissedRenewal`).
- **Tried:** letting that epoch share the keys of the abandoned one passed both seeds, but another seed failed in the same way. It would also reuse keys that an epoch in force may have spent, without the exception `stale-key`.
- **Also tried:** keeping renewals in the queue. The planner then refused the test's swap, but equally if the renewal had never been signed, where the authority accepts it.
  The timer writes a renewal daily and one a month is signed, so that would be the usual case. Over 400 seeds the planner refused 1,059 proposals instead of 1,058, and no seed failed either way.
- **No exact fix exists without the archive:** in those two cases the planner's inputs are the same and the authority's verdicts differ. They must differ, because `stale-key` counts from a signature, whether or not it is applied.
- **Cost:** nothing is lost: the proposal is planned again once the keys are uploaded.
- **Test:** `TestAuthoritySignsWhatThePlannerPassedAfterAMissedRenewal` in `internal/authority`, an expected failure.

The [chain](../../roster-chain.md) has since closed what was open here.
