# A new leader on a slow backhaul sealed without its follower's reports

**Found by** the model that tested the fog, by reading the code. With real processes, `paillier` and 32 kbit/s to the new leader, a total then had 57 of 59 stored reports.

**Cause.** Heartbeats share a stream with records, so a large reply made its sender count as failed. The leader also gave up on any reply after four timeouts, about 2.4 s.

**Fix.** Any bytes on a peer's connection extend its expiry. A replica now refuses a `Sync` explicitly, with the fence 0, and the leader waits 15 minutes for one that has not.
The same run then had 59 of 59, 8 s later.

**Rejected.** Announcing the size of the next envelope needs an assumed rate, and would delay the failover from a leader that fails while it sends one.

**Cost.** Totals wait for a slow merge. An earlier release ignores the refusal and sends none, so its followers are awaited until they have their assignment.

**Test.** `TestLeaderAwaitsASlowReplyButNoRefusedOne` in `internal/fog/replication`, `TestTrafficExtendsTheExpiry` in `internal/fog/peer`, and
`TestTrafficShowsAnIncompleteMessage` in `internal/platform/transport`.
