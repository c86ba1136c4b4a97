# The continuous export

## Problem

A restore needs every outcome since the backup, and the manual left the exporter to each operator. It must have no gap
and no duplicate through crashes, failovers, and the restore itself, after which every cursor is invalid.

## Options

| Option | Verdict |
| --- | --- |
| Store the cursor with the file's length, and truncate at a start | Deletes signed rows that a lost center may never serve again, and has no answer to an expired cursor. |
| One file for each batch, named by its cursor | Atomic, but thousands of files a day, and duplicates after a restore. |
| **A file for each day of intervals, which skips the rows that it has** | Chosen. Reading any part of the feed twice is harmless, so the cursor only saves time. |

## Measured

Eight intervals of 4,800 neighborhoods of 500 meters, from the real API server on an in-memory store, in one process
on a busy machine. One run each. The file has 43 MB per interval.

| | First export | Reading the feed again |
| --- | --- | --- |
| Meter lists in the feed | 23.4 s | 22.4 s |
| **Meter lists only for new rows** | 23.7 s | 1.8 s |

I built the first row first. By extrapolation it would have taken 27 hours to pass a year of history after a restore, with
new outcomes waiting behind it. The second takes about 2 hours, which remains the weak point.
