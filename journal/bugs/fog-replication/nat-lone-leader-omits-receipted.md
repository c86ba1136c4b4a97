# Behind a NAT, a lone leader left out live meters that had receipts

**Found by** the model that tested histories. The primary and one follower lost their backhaul together, and the third replica took over. In 10 intervals, its totals lacked 3 to 12 readings of 40 healthy meters, nearly all receipted.

**Cause.** The old leader still had a majority, so it gave receipts, and those ended the meters' retries. The new one could not ask them, and took them for silent.

**Fix.** Until a majority has answered it once, a leader behind a NAT waits for each missing meter until it has not heard it for four intervals. Within that time the old leader's horizon passes, and the meter comes for a manifest.
A leader without the center no longer replies to a report beyond its horizon, which only another replica can have confirmed. The tester's script then omitted nothing, and totals were on time again from the fifth interval.

| Tried | Result, 8 seeds |
| --- | --- |
| The wait alone (2 seeds) | Nothing omitted, but most totals stayed pending until the partition ended, because the holders stayed with the old leader |
| The old leader's acks name the replica that it does not reach | 7 runs omitted meters. They ignore that field beyond the horizon. |
| The wait for any leader without a majority | It also delays one whose followers have crashed, which `TestRetriesReachALeaderWithoutFollowers` forbids |

**Cost.** Under a follower that has taken over alone behind a NAT, a total that lacks a meter is up to five intervals late (75 minutes, against 225 s), until that meter has been dead for four intervals of its leadership.
It cannot tell that partition from the death of both other replicas.

**Test.** `TestLoneLeaderBehindANATLeavesOutNoLiveMeter` in `internal/verify/simtest`. Its case `no backhaul` fails without the fix.

## Two replicas that could not reach each other published nothing

**Found by** the model that checked this cost against the promise of freshness. The wait ends as soon as one more replica answers, in all six kinds of return of `TestLoneLeaderBehindANATMeetsTheDeadlineOnceAMajorityIsBack`.
But with the primary dead, one dead meter, and only the link between the other two broken, no total was published until the faults ended.

**Cause.** Each of the two waited, the other took over for the overdue total, and each takeover restarted the wait.

**Fix.** A replica that holds the current assignment knows the fence, and helps no earlier leader to a receipt. Center nodes exchange the versions that fog nodes state, and tell a leader when a majority has the current one.
Totals that close after that wait only for [recent meters](nat-informed-leader-omits-meters.md). The other replica leaves such a leader in place until the next deadline.

**Rejected.** The time of a replica's last request, which center nodes already exchange. A refused request counts too, and tells the replica nothing.

**Cost.** One field each in the center's results and between center nodes, and one read every 30 s by a leader without a majority behind a NAT.
The total for which a replica takes over alone still waits up to five intervals if it lacks a meter, because the replica that it cannot reach may hold that meter's receipted report.

**Tests.** `TestDisconnectedMajorityBehindANATMeetsTheDeadlineAfterItsTakeover` in `internal/verify/simtest` fails without the fix. `TestReplicaIsInformedOnlyOnceItStatesItsCurrentAssignment` in `internal/center/service` has the center's part.
