# Behind a NAT, the totals of a center outage lacked live meters

**Found by** the model that tested the fixes. The total in which the outage ended was sealed with 22 of 24. No release has this bug.

**Cause.** A meter that gets no manifest pauses until its next reading. The fog could not ask it, and assumed that every live meter retries by the cutoff.

**First fix.** The leader records the meters from which it withheld a manifest, and a total that lacks one waits for it. A new leader knows of no pause, and a follower that reaches the center first takes over,
so the bug still showed in 3 of 11 runs on real processes. Recording the pause when the request arrives changed nothing: 7 of 16.

**Second fix.** A replica whose own outage had outlasted its horizon assumed that any missing meter was paused. With 24 meter processes and a leader that was killed at the center's return,
2 of 2 runs had totals of 22 meters before, and 0 of 2 after. But that was a guess in both directions: a restart or a second failover forgot it, and a follower's own outage [delayed a total](../fog-replication/returned-follower-delays-total.md).

**Fix.** The node that withholds a manifest stores a record of the meter and the interval, which is replicated, logged and merged like a report. A total that lacks such a meter waits until 75 s after that interval's close,
or for a few retries once the meter has had a manifest. A handover in heartbeats had been rejected, because it misses a leader that crashes after its reply, and a follower that answers alone.
Records miss neither: a meter pauses only after it has asked a majority of the replicas, seconds apart, and a leader merges all that it reaches. The second fix is gone.

**Cost.** One more kind of record in the fog log: 16 bytes for each paused meter and interval of an outage, until that interval is settled. A meter that pauses and then goes dark delays the outage's totals until 75 s after the next close.
One that was dark before no longer does.

**Tests.** In `internal/verify/simtest`: `TestEndOfACenterOutageBehindANATLeavesOutNoMeter`, `TestFailoverAtTheEndOfACenterOutageLeavesOutNoMeter`, and `TestSecondFaultAtTheEndOfACenterOutageLeavesOutNoMeter`, whose two cases failed before the records.
