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
