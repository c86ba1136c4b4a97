# The late key of an epoch that was never installed was never erased

**Found by** the model that tested the fixes, by reading the code. No release has this bug.

**Cause.** That key is stored before its epoch, and only a stored epoch's records were erased.

**Fix.** It is erased with any later epoch of its neighborhood, or with any epoch once the meter has left that.

**Cost.** None.

**Test.** `TestLateKeyOfASupersededEpochIsErased` in `meter`.
