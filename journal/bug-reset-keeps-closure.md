# A reset cancelled only the receiving side of a merge

**Found by** the model that tested the fixes of epochs. After `roster reset --all --cancel-scheduled` the source still closed, and 7 of 14 meters were enrolled nowhere. The fourth release has the bug too.

**Cause.** The planner listed the members of the latest roster, which was the empty closure, and the authority skips a neighborhood that ends both there and in its archive.

**Fix.** A cancellation lists the members from before the reset. Without `--cancel-scheduled`, a neighborhood with a scheduled closure is still not reset.

**Test.** `TestResetCancelsBothSidesOfAMerge` in `internal/authority`, which fails without the fix.
