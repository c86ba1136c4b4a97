# With short intervals, an outage collapsed a mesh of relays for good

**Found by** the model that traced the failures of `TestLinks/relays` on a loaded host, whose mesh never recovered. In simulated time, 1,000 relays with an interval of 200 s were cut off from the fog for two intervals.
No total was published in the seven intervals that followed, in three of three seeds.

**Cause.** After such an outage every relay has an overdue report and an unconfirmed roster. A relay confines those retries and syncs to the idle period, because they collapse the fog's collection.
That rule had an exception for intervals of under two deadlines, on the guess that a short idle period would only concentrate them. They then collided with the requests and acks that would have ended them.

**Fix.** The exception is removed. A collapse within the idle period ends with it.

Totals published of 20, in each of two seeds, with a deadline of 120 s:

| Interval | Before | Now |
| --- | --- | --- |
| 150, 180, 230 s | 2 | 20, and on time from the end of the outage |
| 130 s | 2, 0 | 20, with one more late |
| 100 s | 0 | 10 |

An interval below the deadline leaves this mesh too little time for its backlog. That is `relays-keep-backlog`, for which `TestRelaysWithAnIntervalBelowTheDeadlineRecoverFromAnOutage` is expected to fail.
The two fixes of [short-interval-seals-early](short-interval-seals-early.md) do not end it. With the [relay tree](../../relay-tree.md), 5 of 8 seeds still fail.

Of the 1,500 seeds with relays from 12000000 on, 5 fail before and 5 now, 4 of them the same. In the new one, 12006712, a meter restarts under a wrong clock and drops two readings, which an earlier contact had let it encrypt.

| Seed | Trace |
| --- | --- |
| 12006712 | [fast-boot-drops-backlog](../clocks/fast-boot-drops-backlog.md): the meter boots 48 s ahead. |
| 12001163 | [relay-address-stays-lost](relay-address-stays-lost.md): faults of the fog's disks undo a relay's new port. |
| 12002814, 12006806 | `key-setup-fills-slow-mesh`: the key setup of 40 holders fills 50 kbit/s at the deadline. |
| 12000741 | The same mesh behind a NAT. One ack for three totals does not arrive, and polls then fetch about one old ack per interval. |

**Cost.** With intervals of under two deadlines, a relay's overdue retry, confirmation or announcement now waits for the next idle period, as it does with the default timing. Earlier firmware keeps the bug.

**Test.** `TestRelaysWithShortIntervalsRecoverFromAnOutage` in `internal/verify/simtest`, which fails without the fix.
