# An outstanding split blocked every rotation of its source

- **Found by** the model that tested the fixes of epochs.
- **Symptom.** While a move into a new neighborhood was queued, `roster rotate --all` planned nothing, for "0 of 6" epoch keys.
- **Cause.** To warn of [a discarded split](refused-split-blocks-source.md), the planner had begun to replay the new neighborhood. In the order that signs the rotation first, that has spent the keys.
- **Fix.** A lack of keys in that order is no conflict, as for an overdue move.
- **Cost.** As in the last release, the authority refuses a split that it signs after a later rotation, and the split must be planned again. That is a case of K18.
- **Test.** `TestOutstandingSplitBlocksNoRotationOfItsSource` in `internal/authority`, which fails without the fix.
