# The proposal of a cancelled split stayed in the planner's queue

- **Found by** the model that fixed [the file of a cancelled split](cancelled-split-applies-one-side.md).
- **How it shows:** after the cancellation and a renewal, the planner refuses `roster rotate --all`: "together they may need a new epoch". `roster withdraw` removes the proposal.
- **Cause:** `isApplied` in `internal/operator/enrollment/queue.go` waits for the split's removals, which never happen. Once the proposal is overdue, the planner assumes that the next one abandons it.
  That needs fresh epoch keys, which meters upload only after they have installed the renewal.
- **Fix:** the queue drops a split whose neighborhood the center lacks, once later epochs of its sources have spent over a tenth of its keys. A cancellation is such an epoch.
  If the split was signed, it is discarded. If not, the authority would refuse it.
- **Rejected:** dropping whatever a later `--cancel-scheduled` covers. The planner cannot tell whether a swap was signed, and an unsigned one can still take effect.
- **Test:** `TestCancelledSplitBlocksNoRotation` in `internal/authority` failed without the fix.
