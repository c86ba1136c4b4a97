# Behind a NAT, a replaced leader that regained one follower delayed a total by an interval

**Found by** the model that tested the core, with three replicas and one dead meter. The primary lost its backhaul, the second replica took over, and then only the primary's link to the third returned.
One total was published only with the next burst, in 3 of 3 runs; at `f674837`, in 0 of 2.

**Cause.** The old leader got neither a heartbeat nor a `Sync` of its successor, and reached a majority again, so it resumed although the third replica refused its `Sync`.
Its requests and acks attracted the holders, whose NAT bindings to the real leader expired before the seal.

**Fix.** A leader without the center collects only while a majority follows it in some neighborhood. A follower that was unreachable or has refused counts again once it accepts a `Sync`, so the leader does not resume while the refusal is in flight.
This includes the [earlier rule](replaced-leader-keeps-meters.md), because a neighborhood with a higher fence has no followers.

**Cost.** A leader without the center that regains its majority resumes one round trip later. In 500 simulated sequences of partitions that leave a healthy majority, no total was late before or after the fix.

**Test.** `TestReplacedLeaderBehindANATStaysSilentIfItRegainsAFollower` in `internal/verify/simtest` fails for all its seeds without the fix. `scenarios/finds/run.py unfenced-leader-keeps-meters` runs it on real processes.
