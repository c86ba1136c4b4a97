# Two leads that were intended behavior

The models that tested the fixes reported both.

**A neighborhood that has not started blocks the drain of its last original replica.** It repeats on real processes. With `--force`, six running meters then published
their totals, so in that run the refusal was needless. But the center sees no sign of a meter's route before the first report, and a meter that is not yet installed has only the
route file with the original replicas. The guard therefore stays. Its message, which asked for three intervals of reports, now says that the meters have not reported yet.

**After moves, an open roll-up reads `complete: false` with an empty `missing`.** Every neighborhood has left the group, so no total is missing, but another can
[still join it](bugs/api/final-rollup-changes.md) in that period. docs/api.md says so, and `TestRollupIsNotFinalWhileANeighborhoodCanJoinItsGroup` holds it.
