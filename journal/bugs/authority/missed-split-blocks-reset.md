# After a missed split, the center refused every reset of its source

- **Found by** the model that tested the fixes of epochs.
- **How it showed:** a split was signed and not applied in time. The center refused the whole file of `roster reset --all`, and advised a reset of both neighborhoods, of which it lacked one.
- **Cause:** a reset carries the other side of each move that the center is not known to hold. It trusts no version of the center's, so it could not tell a missed split from an applied one, and never [discarded](refused-split-blocks-source.md) it.
- **Fix:** the proposal of a reset lists the numbers of the center's neighborhoods, which a forged version does not change. If the new neighborhood is absent and its time has passed, the reset starts from the version before the split, and discards it like any other proposal. Its file names the abandoned versions for `center restore`.
- **Rejected:** letting `--cancel-scheduled` discard a split that can still be applied. A reset is accepted on any version, so it would leave meters in two neighborhoods if the split were applied first. A plain reset carries such a split, and a second one can then cancel it.
- **Cost:** one more field in the proposal of version 4. Such a reset needs the exceptions `closure` and `move`, so a false list gains the operator nothing without the reviewer.
- **Test:** `TestResetDiscardsAMissedSplit` and `TestResetDiscardsAMissedSplitOfTwoSources` in `internal/authority` failed without the fix.
