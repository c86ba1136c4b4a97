# A reset cancelled only the receiving side of a merge

**Found by** the model that tested the fixes of epochs. After `roster reset --all --cancel-scheduled` the source still closed, and 7 of 14 meters were enrolled nowhere. The fourth release has the bug too.

**Cause.** The planner listed the members of the latest roster, which was the empty closure, and the authority skips a neighborhood that ends both there and in its archive.

**Fix.** A cancellation lists the members from before the reset.

**Test.** `TestResetCancelsBothSidesOfAMerge` in `internal/authority`, which fails without the fix.

**Without `--cancel-scheduled`** the closing neighborhood was skipped too, so the stolen certificate stayed valid there. The authority now skips only a closure that its archive has before the reset.
It signs a later one again, which needs no second exception. Like any reset before a scheduled change, it starts with that change.
`TestResetIncludesANeighborhoodWithAScheduledClosure` failed without this. On real processes, every total around such a merge was complete.
