# During the fog's upgrade, one frozen total stopped a mesh's receipts

**Found by** the model that tested the fog's fixes. With two followers of the fourth release, a healthy neighborhood got 0 receipts instead of 11, and each follower logged 10,000 errors in 15 s.

**Cause.** They refuse the [record of a frozen set](../restore/restore-seals-second-set.md), and reset the session of all neighborhoods. The first trial of mixed releases had counted only published totals.

**Fix.** An envelope says whether its sender accepts that record, and no other peer gets one.

**Cost.** Two bytes in each envelope.

**Test.** `TestPeerOfTheFourthReleaseGetsNoFrozenSet` in `internal/fog/replication`.
