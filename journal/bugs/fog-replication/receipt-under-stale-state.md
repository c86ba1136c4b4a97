# A new leader could give a receipt for a total that was already frozen

**Found by** the model that tested the fog, by reading the code.

**Cause.** Receipts waited for the merge, but not for the group's state, which a follower does not keep current.

**Fix.** They wait for both.

**Cost.** After a failover, the first receipts may need one more retry.

**Test.** `TestNewLeaderGivesNoReceiptBeforeItHasReadTheState` in `internal/fog/node`.
