# The proposal of a cancelled split stays in the planner's queue

- **Found by** the model that fixed [the file of a cancelled split](bug-cancelled-split-applies-one-side.md). It is open.
- **How it shows:** after the cancellation and a renewal, the planner refuses `roster rotate --all`: "together they may need a new epoch". `roster withdraw` removes the proposal.
- **Cause:** `isApplied` in `internal/operator/enrollment/queue.go` waits for the split's removals, which never happen. Once the proposal is overdue, the planner assumes that the next one abandons it.
  That needs fresh epoch keys, which meters upload only after they have installed the renewal.
- **Fix:** none was attempted.
- **Test:** `TestCancelledSplitBlocksNoRotation` in `internal/authority` is an expected failure.
