# A total that was being recovered when the center was lost was never published

**Found by** the model that tested the center's fixes. A missing meter returned during the outage.

**Cause.** The backup lacked the frozen set, and the leader proposed a larger one. The holders had answered for the first, and refused it.

**Fix.** A node remembers each set that it has begun to recover until that is settled, and proposes the same one again.

**Cost.** None in format. The memory is not replicated, so the total is still lost if that leader restarts too, unless the backup is an offline one.

**Test.** `TestLeaderProposesTheSameSetToARestoredCenter`, and `TestRestartedLeaderProposesTheSameSetToARestoredCenter`, which is expected to fail, in `internal/fog/node`.
