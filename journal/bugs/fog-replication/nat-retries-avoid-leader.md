# Behind a NAT, retries never returned to a live leader

**Found by** the model that tested the core. With 12% loss, totals lacked 42 of 560 readings while both followers lacked a new epoch, and 19 while both were stopped.

**Cause.** After its first attempt, a meter sent seven to the other replicas, which were assumed to pass them on. The fog waits for three attempts. Holders' polls had the same order, which made totals late.

**Fix.** Before the deadline, the third and fourth attempts of a report or poll also go to the preferred replica. A plain rotation would waste a third of the attempts on a dead leader, which a [congested cell](../../meters-behind-a-nat.md) cannot afford. The script now omits 1 to 3 of 560.

**Cost.** Up to two more datagrams for a report or poll that has gone unanswered twice. A link with a longer timeout than 3 s gets no copies: with them, `congested-cell-new-limit` included 94.7% of its meters and had a total at 213 s. It now includes 95.6%, and 96.2% before any of the NAT fixes (4 seeds). Neither do syncs and overdue reports, which reach the preferred replica at each eighth attempt.

**Test.** `TestRetriesReachALeaderWithoutFollowers` in `internal/verify/simtest` included 94.1 to 96.6% of the reports without the fix (8 seeds), and includes 99.4 to 100% (16 seeds).

## Followers that lack a new epoch

The model that reran the scripts found that the variant `stale` often exceeds its limit of 5 omissions, so the figure above is too low for it. That is no later regression: five runs each, ten at once on four cores, omitted 3, 4, 5, 14 and 17 readings at `75cfce0`, and 2, 3, 5, 6 and 8 at `d2607c7`.

In simulated time, with 40 meters and 12% loss, 22 of 24 seeds omit a meter, 21 of them from the first total of the epoch. With the followers connected to the center, none does. The retries of a sync still go to the followers, whose empty reply restarts it after a backoff.

| Attempt | Seeds whose first total lacks a meter | Seeds with any omission |
| --- | --- | --- |
| None | 21 | 22 |
| The first four attempts for a section go to the preferred replica | 7 | 17 |
| Also those for the manifest | 7 | 15 |
| Also those for the offsets | 7 | 15 |

None was kept, because they treated the meter, and the cause was in the fog.

**Cause.** A report names its meter by epoch and slot, and so does the leader's reply through a gateway. A follower without the epoch could check no tag and add none, so it dropped both, also the replies to syncs that it had passed on.

**Fix.** A follower without the center that meets an unknown meter fetches the members' identity keys from its leader, and uses them only to relay. It answers no sync from them, and confirms no roster.
None of the 24 seeds then omitted a meter, and one run of the script omitted none of 560 readings.

**Rejected.** Passing on the whole configuration: a follower would have to verify it, and it has no signed version.

**Cost.** Two messages between fog nodes, which one of the fourth release logs as invalid. The request goes at most every 30 s, and the reply has 32 bytes per meter and epoch, once per change.
The datagram that causes the request is lost.

**Test.** The case `stale` of `TestRotationWithStaleFollowersBehindANATOmitsNoMeter` fails without the fix.
