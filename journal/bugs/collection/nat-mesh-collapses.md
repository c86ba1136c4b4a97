# A multi-hop mesh behind a NAT never recovered

**Found by** a scenario of 1,500 meters on five border routers of 150 kbit/s behind one NAT. It published none of its 6 totals in ten minutes, and repeats took three quarters of the airtime. The case `nat-mesh` shows the same in virtual time.

## How such a mesh fails

One border router carries about 7 unpaced reports per second. Above that, its children collide until their frames are dropped. The mesh then delivers under 1 per second, and stays so until the load has been below about 6 per second for 30 s, the age limit of a frame.
Behind a NAT the fog cannot reach a meter that it has not heard, so only the schedule and the meters' own backoff can prevent or end that.

## Causes

| Cause | Evidence | Fix |
| --- | --- | --- |
| Send times followed the rank, and each border router has a range of ranks. Each got the rate of all five in turn. | Interval 1 collapsed at 15 s under 21 reports per second, of 35 that the five carry. | The rank times the golden ratio. |
| The spread was one round time, and a link had headroom only if its round was under 10 s. | With spreads of 45, 55, 63 and 71 s, 30, 30, 26 and about 12 of 30 totals were unpublished at 300 s. | Three round times, up to the old limit of 71 s. |
| A meter whose reading is later than its send time sends with the reading, which doubles the rate at the end of the burst. | 8.5 per second at 30 s, for a mean of 5. | Fewer send times in the second half of the burst. With all other fixes, 5 of 48 totals were unpublished at 300 s, and 21 without this one. |
| Overdue retries were at most one round time apart, or 30 s, whatever the age. With a round time from key setup that is 12 per second for each border router, for ever. | The first interval was still collapsed at 250 s. | At least 1.2 round times, growing with the age unless a collection has shown that the link is fast. |
| All meters reach that backoff within seconds, so they retried in waves. | The link was idle and collapsed in turns. | The first such delay is drawn from a wide range. Without it, 2 of 48 first totals lacked meters. |
| The shares of the previous total and the holders' polls came in the middle of the burst. | The collapse of one border router began with 50 share exchanges at 50 s. | They wait for the end of the spread. Unpublished at 300 s: 8 of 18 before, 2 of 30 after. |
| A late total was sealed only while 45 holders had open bindings, but they had been told to return at different times, minutes apart. | Totals with every report stayed unsealed for over 900 s. | Holders return within a round time, and count as present until then. |
| A full queue drops the answers that would show its delay, so the fog kept the old rate for 250 s. | `channel-overload-nat` | Mostly lost echoes count as congestion. Its goodput rose from 36 to 42% of the best. It gains nothing in `nat-mesh`. |

The figures of the single changes are from 10 to 16 seeds, on the way to the final code.

## What failed

- A backoff of half the age on every link, or of 2.5 round times, ends a collapse sooner. The fog must then wait twice as long for a dark meter, and the totals after an outage took up to 1,100 s.
- Level send times that assume late readings (a part of the meters sends at once) would collapse a mesh whose readings all come in the first seconds. They were not built.
- A spread beyond the deadline for a link that stays overloaded would raise the goodput. A new leader could not know that spread, and would seal without the meters that have yet to send. It was not built.
- The first version of the holders' delay dropped its bound of twice the total's age. Early in the burst the measured rate is nearly 0, so those holders stayed away until 101 s on any link that had queued once. A run with real processes on an overloaded host showed it: two totals of a fast link took 59 and 62 s, not 48. Virtual time has no such stalls.
- With longer backoffs, the period that a meter states covered only two attempts, and the late totals of `channel-overload-nat` included 99.93% of their meters instead of 99.98%. It now covers three, and they include all. Their goodput falls from 40 to 35% of the best, and was 24% before.

## What was left

[A timetable](../../load-behind-a-nat.md) has since removed most of this.

A total that is late behind a NAT, and lacks a dark meter, waits for three more attempts of every meter, which usually means until the next burst.
At twice the capacity, every interval collapses and recovers: 700 meters on one border router take about 600 s, where the link would need 130 s. With shorter intervals than that, the backlog does not drain.

The scenario's first interval still collapses, because its schedule is from a key setup on an unlimited link, and is published after about 420 s. Of the 48 totals of its storm in 16 seeds, 22 pass, 17 are late, and 9 wait for the next burst. They include 99.89% of the live meters.

**Tests.** `TestOverloadedMeshesRecover` in `internal/verify/simtest`, and `internal/fog/collection/spread_test.go`.
