# The slowest totals on a slow, lossy radio

The goal is a p99 of 3.5 s added, with a round trip of 0.4 to 2 s, 2% loss, and fog nodes and the center's leader failing at the cutoff.
One share exchange takes 1.5 s of that. Each figure is from one run on a busy machine.

## A failover at the cutoff

A new leader counted ignored requests from zero, and probed the meters' clocks before it sealed. Heartbeats now carry the absent slots and the
meters' time. With 40 neighborhoods and two of ten leaders killed, the slowest total went from 12.2 s added to under 2 s.

The inherited slots are kept apart from the new leader's own counts, so that they can only hasten a seal before the deadline. Merging them
would have let one node's broken link cause another to withhold.

## The rest of the tail

`uneven-peak-failure`, with that handover:

| | p50 | p99 | Maximum (s) |
| --- | --- | --- | --- |
| Before | 1.71 | 5.49 | 13.9 |
| With the three changes below, measured together | 1.52 | 3.14 | 4.38 |

| Symptom | Cause | Change |
| --- | --- | --- |
| 13 s, in totals without a dropout | Probably a meter with a late clock that had no reading at 30 s, lost its report, and was next asked at 42 s | It is asked every second, until 34 s |
| 3.5 to 6.7 s, in the same kind of total | A lost request or answer costs a timeout | In those 4 s each request is sent twice, if at most 5% are missing and the timeout exceeds 1 s |
| 4 to 5 s in the storm, and 7 s with a crash | The rule that [defers a second request](hedging.md) on a lossless link applied at 2% loss | It also needs a timeout under 0.5 s |

The first guess for the last row was jitter of the clock's origin. The debug log showed requests at 30, 42 and 44.5 s instead. The loss estimate is biased:
a recovery ends before its lost requests expire, so only its answers are counted. The rule for absence still uses that estimate, with a minimum of 3%.

Traffic rose from 108 to 110 B per included meter.

## Near the dropout limit, and after an outage

One returning meter anywhere in a mesh postponed every withholding by 12 s, which left 4 of 60 totals without an outcome at the deadline in a run whose
stragglers could not be asked. That wait now applies before the deadline only if half of the total's meters are missing. Stragglers that answer
requests never caused it: 60 of 60 totals had an outcome by 112.5 s even before the change.

After all three replicas returned, totals took 13.6 s with 250 meters each, and 21.8 s in `majority-return`, against a goal of 15 s. The wait for
meters to stop returning is 12 s of that. The cause of the rest was not found.

## With the feedback loop

The added p99 of `stand-in` rose from 2.3 to 4.7 s. The first guess was the failovers. Two other causes show without a crash, and are removed. The target of 2 s is still missed.

- **A straggler restarted the wait for delayed reports.** A reading taken at 43 s that a request fetched counted as a healing route, and held its total for a third of the time since
  the burst. A meter that has answered without a reading after the burst no longer counts.
- **The window was too small for the shares.** Unasked reports prove only their own rate. A mesh's first total took one round trip, and its last took three. On a link that has never
  queued, a share request now costs a third, if the window is 32 or more. Smaller windows may be those of multi-hop meshes.

Added latency in simulated time, with the radio, stragglers and storm of `stand-in`, for 2,000 meters and 40 to 60 seeds:

| | First interval, p95 / p99 (s) | Storm interval, p95 / p99 (s) |
| --- | --- | --- |
| Before | 2.73 / 2.86 | 1.71 / 2.18 |
| Stragglers do not count | 2.73 / 2.86 | 1.70 / 1.76 |
| Also the discount | 1.70 / 2.21 | 1.59 / 1.65 |

With the leader killed at the cutoff, the p99 is 2.6 s. In half of those seeds its connections stay open, and detection takes 1 s.

Real processes do worse. In three alternating runs of `stand-in` the p99 was 4.5, 4.3 and 2.9 s, against 2.3, 2.3 and 2.4 s at `511d4af`. Among the totals whose replica was killed
it was 12 to 13 s, against 2.3 to 4.2 s. In a tenth of `uneven-peak-failure`, the five totals of the leader that was killed at the cutoff took 14 to 15 s. The cause of that was not found.

Not built: growing the window with echoes before the cutoff. It would be safe on every link, but costs about twice the airtime of the shares.
