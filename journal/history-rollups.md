# Precomputed roll-ups

## The problem

A roll-up read every outcome, at 0.5 to 1.6 µs each: 2.3 hours, by extrapolation, for a year of 48,000 neighborhoods at 5 minutes. The result had to stay that of a scan, in any time zone, with its list of gaps.

## What to store

| Option | Verdict |
| --- | --- |
| Hourly, daily and monthly sums, as the study proposed | Days and months differ by time zone, and Kathmandu's hours begin at a quarter past. Quarter hours would do, but no such sum has a peak. |
| Sums for each neighborhood | A fleet's year is then still 17 million reads. One neighborhood's year is fast enough as a scan. |
| **Each single interval, for the fleet, each feeder, each substation and each of their labels** | Chosen. Any period is a sum of those, and so is an average or a peak. |

An interval is a bit mask of the fields that have changed, and their differences, so a new field such as reactive energy takes a bit, and costs nothing where it is unused.
The sums and the feed together add under 7 bytes to an outcome's 128, with feeders and substations of four neighborhoods. A total keeps the feeder of its interval for good, so the sums never go stale.

## Gaps and late totals

A summary also lists its withheld totals. Everything else that a period should have is a *hole*: pending, or settled since. The query finds holes from the segment's cells, and reads them as a scan would.
So a summary is right however old it is, and nothing is ever invalidated. It first compares counts for each group, and looks for holes only if they differ. If the counts still differ after that, the summary
contradicts the directory, and the day is scanned. Only a mesh that is renamed through the RPC can cause that.

A property test compares both paths on random summaries, with layers, holes, closures, moves, labels, five time zones and pages, down to the order of the gaps.

## What else was slow

- **The last day.** It is not sealed, and scanning it takes 10 s or more for the fleet, whatever the rest costs. Because a stale summary is still right, each node keeps such summaries of four intervals in memory:
  95 MB at full scale, and 22 s of one core after a start.
- **Beginning a period** visited every span, which would be 420 million steps for a year by hour. It now does so only if a span begins or ends nearby.
- **All feeders at once** decoded every interval twice, and took 104 s for a year by month. Each series now begins with its total, which is all that a day inside a month needs: 47 s. We had guessed 15 to 25 s. The rest was not profiled, and
  probably lies in 4.4 million seeks, each with a copy of its series.

## Figures

`go test ./internal/center/segmentkeeper -run '^$' -bench FleetDay -benchtime 1x -timeout 0`, on 3 cores of a busy machine. It seals one real day of 48,000 neighborhoods at 5 minutes, with one total in 1,000 withheld.
A year would be 680 GB, so **that one file stands for each of 364 days**, and the last day is in memory. The API is the real one, over HTTPS, on a test store, so reading the manifest is not included. "Cold" drops the file from
the page cache before each day. The zone is Asia/Kathmandu, and each sum is checked. Median and maximum of three:

| A year of | Warm | Cold |
| --- | --- | --- |
| A feeder, by month | 0.04 / 0.05 s | 0.26 / 0.94 s |
| A feeder, by hour | 0.08 / 0.08 s | 0.29 / 0.29 s |
| The fleet, by month, without the list of gaps | 0.14 / 0.41 s | 0.43 / 0.71 s |
| The fleet, by hour, without it | 0.15 / 0.15 s | 0.46 / 0.61 s |
| All 12,000 feeders, by month, without it | 47 / 53 s | |
| The fleet, by day, with its 5 million gaps | 14 / 15 s | |

The last row is the default, `missing=true`. Its time goes into listing 5 million gaps, so the client and `fogsum totals` can now omit them.
