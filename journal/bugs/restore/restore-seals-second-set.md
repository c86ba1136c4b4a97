# A total that was being recovered when the center was lost was never published

**Found by** the model that tested the center's fixes. A missing meter returned during the outage.

**Cause.** The backup lacked the frozen set, and the leader proposed a larger one. The holders had answered for the first, and refused it.

**Fix.** The frozen set is a record of the fog log, which is replicated, merged and deleted like the reports. Any leader that has its reports proposes it again.
On real processes, with all three fog nodes killed too, the total stayed `restore_hold` before, and was published with its 19 meters after.

**First attempt.** The set was only in the leader's memory, so its restart still lost the total.

**Rejected.** Share requests do not wait for the record's fsync, because a slow disk would then delay totals. The record goes to the disk and the followers in the step that sends them.
A merged set below the floor is ignored, or a follower could withhold a total with one.

**Cost.** One more fsync and envelope for each batch of freezes, and one bit for each meter. A fog node of the fourth release [gets no such record](../fog-replication/frozen-set-breaks-old-followers.md).

**Test.** `TestLeaderProposesTheSameSetToARestoredCenter`, whose restarted leader failed without the record, and `TestFrozenSetBelowTheFloorIsIgnored` in `internal/fog/node`.
