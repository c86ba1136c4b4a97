# Feeder load and ratings

A new user who played an engineer found no kW, no peak, no rating and no overload alert, although load balancing is one of the two uses of the totals.

## What a rating belongs to

A feeder was only a string in each neighborhood's sites, so there was no rename to follow.

| Option | Why, or why not |
| --- | --- |
| Infer a rename when all neighborhoods of one name move to a new one | A transfer to a newly built feeder looks the same, and would inherit a wrong rating. |
| Copy the ratings to the new name | The engineer's file still has the old name, and its next import would rate a dead feeder. |
| **A record with every name that the feeder has had** | Chosen. Any name finds the ratings, and loads are summed by record, so a stray old name cannot make a feeder look light. |

A file replaces a feeder's ratings from its earliest row on. Replacing all of them would let a file with next winter's ratings erase the history,
and merging single entries would need a second command to delete a wrong date. The rule needs no read before the write, so two operators cannot lose each other's feeders.

Ratings are not in roll-ups: a final roll-up never changes, and a rating can be backdated. They are in kW only, because not every neighborhood has reactive energy.

## Incomplete is not light

`average_kw` over complete intervals only would be exact, but null for the fleet while any one neighborhood is dark. So the three powers follow `published_wh`, and the table marks the row.
The ranking is stricter: it shows an incomplete interval's sum only from 80% of the rating on, where it is a warning by itself.
The finding looks back over incomplete intervals. Otherwise it would end at every close, while the new interval's totals are pending.

## Peaks from summaries

`BenchmarkYearOfRollups`, 3 cores. All 1,200 feeders of 4,800 neighborhoods, a year by month:

| Design | Time |
| --- | --- |
| Before, without peaks | 0.69 to 0.77 s |
| Decode every interval (42 million) | 3.4 s, one run; over half of it in `addSeries` |
| **Store each series' extremes**, and decode only days that a period cuts, or that have several sources | 0.81 to 0.91 s |

I expected decoding to cost about 15 ns an interval. It cost 60. Peaks by label still decode, because the unsplit remainder has no stored series.

`/v1/feeders` judges each interval against a dated rating, and took 16 s for that year: 72% was in building and consuming a roll-up for each feeder and interval, and 17% in decoding.
The ranking now reads the load window. In three alternating runs a year took 3.7 to 4.2 s instead of 11.4 to 13.3 s, and a week 0.10 s instead of 0.25 to 0.32 s. Both versions gave the same bytes for 480 random requests with renames and dated ratings.

**The bound** is decoding the 42 million intervals, which alone takes 1.3 s. Only skipping days by their stored extremes would reach 1 s, but a third of the benchmark's days of a feeder have a withheld total, and must be decoded anyway.

## The fleet's year with its gaps

48,000 neighborhoods at 5 minutes have 5 million gaps, which are 411 MB of CSV. In a profile of the table, CSV and JSON Lines together (28 s in the handler):

| Phase | Time |
| --- | --- |
| A binary search of the spans for each gap | 10.9 s |
| Building the gaps, mostly growing the list for each period | 4.4 s |
| Formatting CSV, with `fmt` and two times for each gap | 5.9 s |
| Encoding JSON | 5.3 s |

The changes are an index of the spans, a reused list, cached time texts, and a table that stops listing after the gaps that it prints. I measured them only together, in three alternating runs:

| Format | Before | After |
| --- | --- | --- |
| Table, the default of `fogsum totals` | 4.6 to 5.0 s | 1.2 s |
| CSV | 11.8 to 13.0 s | 3.4 s |
| JSON Lines | 11.5 to 12.1 s | 8.2 to 8.8 s |

Only a shorter list would bring the last two to 1 s. I rejected a default limit, because the previous release documents `missing` as every run, and a program that
fills the gaps from it would silently fill too few. At 4,800 neighborhoods every format takes under 0.3 s. The table now ends with "and more" instead of a number.

A second pass ran on a host so busy that the unchanged CSV took twice as long as above. Each change is on top of the previous one:

| Change | CSV | JSON Lines | Runs |
| --- | --- | --- | --- |
| None | 5.5 to 7.2 s | 10.0 to 10.7 s | 3 |
| Gaps are encoded as JSON without reflection, and a CSV cell is not copied | 5.7 to 7.2 s | 7.2 to 8.8 s | 3, alternating with those |
| The spans are searched in an array of 8 bytes each, and a gap's ID is beside its group | 5.3 s, against 7.5 s between them | 6.6 s, against 9.4 s | 2, around one of the previous row |

I had expected the formatting to dominate. It was cache misses: two thirds of the handler's time went into finding each gap's span and its previous gap, and over half still does.
**The bound** is the size: on a link of 1 Gbit/s, 411 MB take 3.3 s and 772 MB take 6.2 s, whatever the center does. The target of 1 s holds only without the list.
