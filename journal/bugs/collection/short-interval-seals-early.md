# With an interval below the deadline, a late total was sealed before its meters had retried

**Found by** CI. In one run of `TestLinks/short-interval`, with intervals of 6 s and an outage of 125 s, the totals lacked 2 of 348 live readings. `ea56f9d` has the bug too.

**Cause.** There were two, and that run needed both.

1. A late total was sealed at the latest one interval after its last report. Every retry scales with the deadline, so with 6 s that limit came before each rule that waits for a live meter.
2. Each meter's third reading waited for a confirmed roster, so it answered every request with `awaits_roster`, and the leader repeated only its newest request. That was two intervals old, and the meter ignored it as a possible replay.
   The reports therefore came with the meters' own retries, spread over 30 s. A gap of 6 s among the last four sealed the total.

**Fix.**

1. The limit, and the two waits for a single meter that also took one interval, are the longer of the interval and the deadline.
2. A meter with an unencrypted reading accepts a request for any later closed interval. That was sent no sooner than a request for the reading itself, which the meter accepts at any age.

**Neither is enough alone.** With only the second, meters with a new address were left out in 7 of 10 seeds. With only the first, 2 of 32 real runs took 110 s after the outage, which is near the new limit.
Both had their key setup on overloaded cores, which probably lengthened the meters' backoff.

Failed runs on real processes. An interval of 2 s makes the gap likely.

| Interval | `ea56f9d` | Before | First fix | Both |
| --- | --- | --- | --- | --- |
| 2 s | 11 of 12 | 11 of 12 | 0 of 12 | 0 of 12 |
| 6 s | Not run | 0 of 50, and 1 of 60 simulated seeds | 0 of 20 | 0 of 36 |

**Cost.** Only with an interval below the deadline: a late total that lacks a meter waits for the quiet time of 12 s, and for up to one deadline instead of one interval. The scenario still ends sooner, 13 s after the outage instead of 33 s.

**Tests,** in `internal/verify/simtest`. `TestLateTotalsOfShortIntervalsWaitForMetersThatCannotBeAsked` fails without the first fix, and `TestLateTotalsOfShortIntervalsNeedNoRetryOfAMeter` without the second.
