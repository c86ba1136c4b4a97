# Behind a NAT, leaders without a majority replaced each other

**Found by** the model that tested histories, with five replicas and one dead meter. In `majority`, three replicas were connected, each other one reached one of them, and another neighborhood was below its floor. In `pairs`, the primary was dead and the others formed two pairs.
5 and 7 of 14 totals were late, by up to 13 intervals; at `f674837`, 0 and 1.

**Cause.** Each takeover for an overdue total restarted the [wait of a leader without a majority](nat-lone-leader-omits-receipted.md). The rule that leaves such a leader in place applied only if it had no follower.
A majority never took the mesh back, because one of its replicas reached that leader.

**Fix.** That rule now applies to any minority, which alone fixes `pairs`. Behind a NAT, a follower with a majority also replaces a leader whose heartbeat shows none, and a primary without one does not fail back from a leader that has one.
The follower first hears its majority again, because the leader may only have noticed a failure sooner. Meshes of three replicas behave as before.
In one run of the script, `majority` had no late total, and `pairs` the 2 of its control.

**Measured** in simulated time, on 300 random partitions of five replicas with a dead meter: 1,738 of 1,800 totals were on time before this fix and [forwarding](gateway-without-leader-serves-nobody.md), and 1,769 after both. Four partitions had one timely total fewer. None omitted a meter.

**Fixed later,** by [the rule of fitness](../../leader-fitness.md). If no replica reached a majority and a neighborhood stayed below its floor, the minorities still took turns in each interval. The total of their first takeover then waited until the partition ended.
Leaving the leader in place for its whole wait was rejected without a run: if it died, the mesh would have none for five intervals.
`pairs` has its deadline 1 s before the next close. In 2 of 6 later runs the pairs took turns for three more intervals, and 5 totals were late instead of 2. The probable cause is that each takeover fell too near the next close to shorten the wait.

**Tests.** In `internal/verify/simtest`, `TestMajorityBehindANATReplacesALeaderWithoutOne` fails for 8 of 8 seeds without the fix, and `TestTwoPairsOfReplicasBehindANATDoNotReplaceEachOther` for 6.
`TestTwoPairsOfReplicasBehindANATOutlastAWithheldTotal` covers the later fix. `scenarios/finds/run.py minority-leaders-alternate` runs the fixed cases on real processes.
