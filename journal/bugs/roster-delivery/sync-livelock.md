# A new leader's sync never ended if a follower held over 2 MiB of settled reports

**Found by** the model that tested the fog. After a backlog had drained, one restart of the leader stopped every later total of the neighborhood.

**Cause.** A follower sends what the leader's inventory lacks, 1 MiB at a time. The leader deleted each chunk as settled, so the follower alternated between two chunks.
Each `Sync` also renewed the time for which seals wait for the merge.

**Fix.** During a sync the inventory also lists every slot that this follower has already sent. The wait is renewed only by a reply with further records.
A cursor in `Sync` would do the same, but would change the protocol between replicas.

**Cost.** None in format. The settled reports still cross the backhaul once.

**Test.** `TestSyncEndsAlthoughTheLeaderDeletesWhatItReceives` in `internal/fog/replication`.
