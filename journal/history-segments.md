# Moving history out of the Raft snapshot

[docs/history.md](../docs/history.md) describes the result. [history-rollups](history-rollups.md) has the sums that a segment carries.

## The problem

Every outcome stayed in Pebble for good, at 160 bytes, and a Raft snapshot, a backup and a restore each copied all of them. A study at `20d2da5b`
extrapolated 6.6 hours for an empty node after one year of 48,000 neighborhoods at 5 minutes, while the leader keeps its log for 27 minutes.
So the node would never join. The change deletes irreplaceable rows from the only place that Raft protects, so most of the design is about when that is allowed.

## What the replicated state names

The manifest has, for each segment, its intervals, its digest, its part of the feed, and **which cells it has**: a run-length set of neighborhood and interval.
A complete day is two numbers. That set was the decision that made the rest simple.

- The apply loop must know whether an interval has an outcome, for an import after a restore. It must not open a file, because a node may lack it, and all nodes must reach the same result.
  With the set it needs none. The first plan had the proposer attest the absence, under a revision number; the forward search of `importSite` cannot work that way.
- A read of an absent row needs no file either. A read of a present one gives the row or an error, so "pending" is never a guess.
- A day can be sealed with holes. Late rows stay in Pebble, and become a second segment of the same day.

| When to seal | Verdict |
| --- | --- |
| After 7 days, when nothing can arrive any more, as the study proposed | The snapshot then has 16 GB of outcomes at full scale, or 8 minutes at the 34 MB/s that was measured across 40 ms. And an import after a restore can arrive later still, so holes need handling anyway. |
| Early, and rewrite the day when its late rows are in | One provisional total a day makes every day be written, copied and backed up twice. |
| **After two hours, with a second segment for late rows** | Chosen. The snapshot has at most 26 hours. |
| By feed sequence instead of by interval | Nothing is ever late, but a query by time must search overlapping files, and a retention cannot delete whole ones. |

## When a row may leave Pebble

The leader proposes a digest. Each node builds the file **from its own database**, syncs it, reads it back, and confirms through the log. One more entry commits: it adds the
manifest's entry, and deletes the rows with a range tombstone, in 0.8 ms for 13.8 million rows. So no file crosses the network in normal operation, a node with diverged rows cannot get
its version sealed, and every step is a log entry that a crash only repeats. The conversion of an old ledger is the same loop, and has no code of its own.

We first wanted a plain RPC for the confirmations. But then a node's garbage collection cannot know that a file is promised, except by a grace period, which a pause defeats. In the log,
a file is kept exactly while it is proposed or listed. The collection follows a read barrier, because the applied index is not synced and can go back in a crash.

The commit needs every voter, or after two hours a majority, which is what Raft itself gives. Waiting for every voter without a limit would grow the snapshot precisely while a dead node waits for its replacement.

**What is weaker than before.** A node used to vote only once it had all history. Now it votes first, so an operator who erases disks in turn could lose a day. `status --wait` and `node drain` therefore wait for the copy.

## The name is a hash of the records

The archive's layout had reserved `segments/SHA256`, and promised that a replay writes a segment again. A hash of the file's bytes makes both depend on Pebble's table writer and on
the compressor, forever: zstd alone has two implementations in Pebble, chosen by cgo. The digest therefore covers keys and values. The price is that `sha256sum` cannot check a file,
and that a check decompresses: 370 MB/s on one core. In return it proves that the rows are readable.

## The format

`go run ./experiments/segmentformat`: one day of 4,800 neighborhoods, median of 9 in ms, with a warm page cache, on one shared core. Each read opens its file. Parquet has typed, delta-coded columns with zstd, and is
given the row number, which it would have to search.

| Format | Bytes per outcome | One row | A neighborhood's day | 1,000 rows of the feed | 4 intervals of the fleet | The day |
| --- | --- | --- | --- | --- | --- | --- |
| Table, uncompressed, 4 KiB blocks | 153.8 | 0.05 | 0.39 | 7.8 | 4.3 | 103 |
| **Table, Snappy, 4 KiB** | 128.0 | 0.03 | 0.33 | 11.4 | 4.8 | 157 |
| Table, zstd, 4 KiB | 119.6 | 0.10 | 1.18 | 60.0 | 9.3 | 259 |
| Table, Snappy, 32 KiB | 123.7 | 0.05 | 0.66 | 29.6 | 4.0 | 84 |
| Table, zstd, 32 KiB | 112.9 | 0.12 | 1.65 | 64.7 | 4.1 | 131 |
| Parquet, 8 KiB pages | 111.8 | 0.90 | 3.12 | 76.2 | 17.3 | 332 |
| Parquet, 64 KiB pages | 107.5 | 0.61 | 6.71 | 162.2 | 13.9 | 277 |

We expected Parquet to win clearly on size. But 96 bytes of each outcome are a signature and a hash, so it saves 13 to 16%, and costs 7 to 30 times as much on the feed and on single rows, which fog nodes and `explain` read.
The table also keeps the database's keys and values, so one function scans both, and a new section of an outcome needs no change here.

With the feed and the sums, a segment has 135 bytes per outcome. The study's 60 would need one signature for many outcomes, which changes what clients verify. Recomputing the signature and the hash at
each read would leave about 30 bytes, but needs every past signing key, and a signature and a hash of 500 IDs for each row of an export. Neither was built.

## Rosters were the second history

With outcomes gone, the snapshot of 600 neighborhoods was 36 MB at any length, of which 26 MB were one epoch's rosters. The benchmark never rotates, and real fleets do so monthly: 26 GB a year for 24 million meters.
We nearly missed that the target was then still unmet after four months.

Three things read all past rosters: the index of the meter lookup at each start, the redirect of a meter that was dark for long, and a revocation, in the apply loop. So what stays in the database has the header's
limits and the meters that the next epoch lacks, which answers the first two. For the third, the proposer reads the needed rosters from the segments, and returns them in log entries that the ledger checks against a hash.
A limit on how far a revocation reaches would have been simpler, but a thief with the signing key could use it up with short epochs.

Rosters have their own segments, because a retention deletes whole days, and a revocation may need a roster of any age. What still grows is about 100 bytes for each epoch of a neighborhood, 75 for each
roster version, and the ID and key of each replaced meter: by calculation 2 to 3 GB in ten years at full scale. That was not measured.

## Retention

Meter lists go by building the segment again without them, through the same proposal. Two files for each day would save that rewrite, but cost every deployment a second read for each record.
An age counts from the median progress of the meters, as expiry does, because servers whose clocks were 22 years ahead have occurred in the simulation.

A feed with lists first answered 410 for rows whose lists were gone. `fogsum export` cannot skip rows, so a new export would have stopped for good. It now gets those rows without lists.
A page of only deleted rows must not be empty either, because the released client does not advance its cursor then.

## Figures

`go run ./internal/center/centerbench -neighborhoods 600 -history N -processors 3 -bursts 3 -collection 500ms`, with N = 328, 2,920 and 28,840. Three nodes and the fog drivers shared 3 cores of a busy machine.
Each figure is from one run, and the two programs alternated. "Before" is the parent of the first commit with segments. The empty node starts in a burst.

| History | Empty node votes, before | After | It has every segment, after that | Backup, before | Daily backup, after | First backup, after |
| --- | --- | --- | --- | --- | --- | --- |
| 3 days | 2.2 s | 2.5 s | at once | 0.26 s | 0.20 s | 0.26 s |
| 30 days | 8.4 s | 2.9 s | 2.2 s | 1.5 s | 0.26 s | 1.6 s |
| 300 days | 24.6 s | 3.2 s | 22 s | 13.3 s | 0.26 s | 15.3 s |

The 300 days, 17.3 million outcomes, converted in 63 s, and took 2.50 GB on a node instead of 2.74. Queries did not change: a neighborhood's 300 days took 0.52 s and 0.53 s, and a fleet day as CSV 0.19 s and 0.21 s.

`BenchmarkFleetDay` has one real day at full scale, 13.8 million outcomes, on one node with 3 cores:

| | Database | Segment |
| --- | --- | --- |
| One record | 20 µs | 80 µs |
| A neighborhood's day | 2.8 ms | 0.9 ms |
| One interval of the fleet | 71 ms | 38 ms |
| 5,000 rows of the feed | 23 ms | 47 ms |
| The snapshot, with 28 later intervals and small rosters | 2,445 MB | 260 MB |

Building that segment, with its sums and the read-back, took 27 s. Each read opens its file and has no block cache, which is what the single record and the feed pay for. It spares a cache with reference counts.

**Extrapolated** to 24 million meters at 5 minutes, a snapshot has at most 2.4 GB of outcomes and three epochs of rosters, 6.4 GB. That is 80 s at the 112 MB/s of the runs above, and 4.3 minutes at 34 MB/s, at any length of history.
Ten years of segments, 6.8 TB, then take 18 hours to follow at 108 MB/s. A daily backup has 1.9 GB of new segment, and also those rosters, which mostly did not change.

## Do the tests hold the rules?

We broke rules one at a time. The tests caught a commit that drops later rows, a builder that takes them, a missing fsync of the directory, a missing comparison with the digest, and a collection of the proposed file.
They also caught a missing segment that reads as an absent row, a retention that trusts the clock, a sealed roster without its departed meters, and three faults of the roll-ups.
A replay that builds no segment survived the simulation's 24 seeds, whose archive took snapshots too often to replay a commit. With rarer snapshots it is caught.

## Open

- A restore to another file system copies all segments before the center starts. The nodes could start without them, since the archive sends what they lack.
- A backup directory reads only two of its old segments again in each run.
