# Behind a NAT, retries never returned to a live leader

**Found by** the model that tested the core. With 12% loss, totals lacked 42 of 560 readings while both followers lacked a new epoch, and 19 while both were stopped.

**Cause.** After its first attempt, a meter sent seven to the other replicas, which were assumed to pass them on. The fog waits for three attempts. Holders' polls had the same order, which made totals late.

**Fix.** Before the deadline, the third and fourth attempts of a report or poll also go to the preferred replica. A plain rotation would waste a third of the attempts on a dead leader, which a [congested cell](meters-behind-a-nat.md) cannot afford. The script now omits 1 to 3 of 560.

**Cost.** Up to two more datagrams for a report or poll that has gone unanswered twice. A link with a longer timeout than 3 s gets no copies: with them, `congested-cell-new-limit` included 94.7% of its meters and had a total at 213 s. It now includes 95.6%, and 96.2% before any of the NAT fixes (4 seeds). Neither do syncs and overdue reports, which reach the preferred replica at each eighth attempt.

**Test.** `TestRetriesReachALeaderWithoutFollowers` in `internal/verify/simtest` included 94.1 to 96.6% of the reports without the fix (8 seeds), and includes 99.4 to 100% (16 seeds).
