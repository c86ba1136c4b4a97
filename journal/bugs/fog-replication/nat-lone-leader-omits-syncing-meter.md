# Behind a NAT, a new lone leader left out a meter after one lost sync request

**Found by** `faults/partial-partition-nat` in virtual time: 5 of 30 seeds left out one or two live meters.

**Cause.** After an interval without acks, a meter needs a manifest before it can report. Its request to the leader was lost, and the next seven went to replicas that could not pass them on, which took 98 s.
A lone leader waits for a meter that has sent since the previous close. This one had, but before the leader's term.

**Fix.** The third and fourth attempts of a sync for which a reading waits also go to the preferred replica, [as those of a report do](nat-retries-avoid-leader.md).

**Rejected.** A leader whose term began after the previous close could take every missing meter for recent. That left 1 failure in 100 seeds, in which the request was lost in two consecutive intervals.
With a dark meter it also made the first whole interval late, which `TestTwoPairsOfReplicasBehindANATDoNotReplaceEachOther` forbids.

**Cost.** A sync that has gone unanswered twice sends up to two more requests.

**Test.** `TestLoneLeaderBehindANATGetsTheRetriesOfASync` in `internal/verify/simtest`.
