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

## A failed fsync

The export reread its day file at a start, called fsync, and skipped the rows that it found. On ext4 a failed fsync marks its pages clean, so those
rows were readable, the second fsync wrote nothing, and the cursor passed rows that became NUL bytes at the next mount.

| Option | Why not |
| --- | --- |
| Truncate to the last synced size, and fetch the rest again | After a restore of the center, those rows may be the only copy. |
| Record each file's synced size in the cursor file, and write the rest again in place | Built first. It passed on a model of the page cache, and fails on ext4. |
| **Copy the file and rename it, as the fog's log does, unless it has its synced size** | A day of the fleet is gigabytes, so a restart after a crash needs that much free space. |

The model was wrong. On a loop device whose backing store refused new blocks for one batch, the rewrite in place and its fsync succeeded, and 10 of 20 rows were NUL bytes after a remount
(`511d4af`: 9 of 20). The probable cause is that ext4 allocates an appended extent as unwritten, and converts it only when its first write completes. With the copy, no row is lost.

A line with NUL bytes is removed, and the feed is read again from its start. Pebble needed no change: it flushes the log that it replays, and
writes a new manifest, which a test now checks for a failed fsync of each kind of file.
