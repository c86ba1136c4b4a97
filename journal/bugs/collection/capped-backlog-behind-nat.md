# A backlog beyond the fog's memory was late behind a NAT, and lacked live meters

**Found by** `TestEightDaysBelowTheFloor` (K13), whose last total came 49 s after the next deadline. The model that fixed the NAT bugs then tried 70 and 100 meters at the default timing,
with a backlog that is fetched in four parts. In 16 runs, 18 totals also lacked a live meter.

**Causes.**

1. A missing meter was awaited for one interval after its last datagram. One whose report the fog could not store sends only with its next reading, which can come 30 s after that. A meter that had gone dark held every total for that whole interval.
2. Each part waited a retry period from the time at which it met its floor, although no meter had returned since the first.

**Fix.** Behind a NAT a meter is awaited until it has missed a whole burst. The retry period of a backlog total counts from the last return of a meter.

| | Last total after the return, eight days (limit 210 s) | Four parts (limit 570 s) | Runs on time | Totals without a live meter |
| --- | --- | --- | --- | --- |
| Before | 259 s | 1,438 to 2,306 s | 0 of 16 | 18 |
| With that fix | 178 to 190 s (4 seeds) | 529 to 1,516 s | 9 of 16 | 0 |

**Cost.** A late total can wait up to 42 s longer for a meter that went dark just after a close. The leader keeps one more number for each meter behind a NAT.

**The other half of the runs.** Meters that are not holders can be asked only for 25 s after their report, so that looked like the cause. But telling them to poll gained nothing: 4 of 10 runs were on time, against 5, and later 7 of 16.
Printing what each seal waited for showed a dead meter instead. The shorter wait applied only to a link that had never queued, and the share requests of the first part, over 500 at once, make any link queue.

| Change | Runs on time, of 40 | Slowest, after the close |
| --- | --- | --- |
| The long wait only if the link is congested in this interval | 37 | 964 s |
| And meters poll while a later part needs them | 39 | 142 s |
| **The long wait only if the link needs half a burst for one round, and those polls** | 40 | 82 s |

The polls are one in 20 s from each meter with an unfetched report. They need a backlog total that meets its floor, or meters that are returning, and end at the deadline unless reports still arrive.

**Tests.** Two cases at the end of `internal/fog/collection/testdata/backlog.txt`, which failed without the first fix. `TestEightDaysBelowTheFloor` now requires the deadline.
`TestCappedBacklogBehindANATMeetsTheNextDeadline` failed without the second.
