# The ledger's layout

All figures are from a shared 32-core AMD EPYC VM with a load average of 20 to 80, so
they show ratios better than absolute times.

## The problem

The ledger takes 9,600 writes within a second, every 15 minutes, and keeps 460,800
outcomes a day for years. Three queries pull its keys in different directions: one
neighborhood's month (50 ms), the fleet's latest interval (100 ms) and a fleet day (2 s).
No query may delay a write, and a node has 2 GB.

## Outcome keys

`go run ./experiments/outcomelayout` stores 13.8 million records in Pebble under
`(interval / B, neighborhood, interval)`, and reads three different ranges of each kind.
The times are for storage alone, without HTTP or encoding.

| B | Neighborhood's month | Fleet interval | Fleet day | Rewritten by compaction |
| --- | --- | --- | --- | --- |
| 1 (interval-major) | 45–155 ms | 1.1–1.6 ms | 109–155 ms | 0 MB |
| **4** | 26–41 ms | 4.1–6.4 ms | 207–220 ms | 1,094 MB |
| 32 | 8–16 ms | 46–51 ms | 146–164 ms | 1,306 MB |
| all (neighborhood-major) | 1.4–3.5 ms | 6.1–11.6 s | 6.0–11.2 s | 3,244 MB |

Each stores about 1,650 MB. The last row is unfair to its layout: the experiment scans
the whole block where 4,800 seeks would do. We did not pursue it, because its compactions
rewrite old history for as long as the history grows.

We chose 4. Interval-major misses the month target. With 32, every dashboard refresh and
metrics scrape reads up to eight times more, and a streaming export in interval order must
either buffer 153,600 rows or read each block repeatedly. A second copy in the other order
would win every query and double the disk, the snapshots and the backups; we did not build
it. The month query has the least margin, so 8 is the next value to try.

The feed needs commit order. It has one index record per command, of 8 bytes per outcome,
so a batch of publishes adds one key and not one for each.

## Outcome records

A record is the signed outcome (123 B) and its included set. Slots are append-only within
an epoch, so only the latest roster of each epoch is stored, and the set is a set of slots.
It is stored as gaps between absent slots, or as a bitmap if that is shorter:

| Missing of 500 | 0 | 5 | 50 | 400 |
| --- | --- | --- | --- | --- |
| Record | 132 B | 139 B | 184 B | 194 B |

A list of meter IDs would be about 5 KB, or 70 GB a month.

## State in memory

Fog nodes, groups and current rosters live in copy-on-write B-trees. Each command works on
a constant-time clone. That one mechanism gives three things: a rejected change of 4,800
rosters rolls back by dropping the clone; readers take no lock; and a response reads group
states and the assignment from one snapshot, so it never shows a raised ack horizon without
the roster that precedes it. Node copies are 1.2 s of the 5.2 s that fog operations spent
in the apply loop in a profile of 288,000 operations (18 µs each). Start-up reads only this
state, and no outcome.

Peak resident memory of three real processes, with 4,800 rosters of 500 meters applied in
one change and then all rotated in another (one run each; the burst figure is the median of
three alternating runs of `BenchmarkBurst`):

| | First rosters | Fleet-wide rotation | CPU per total in a burst |
| --- | --- | --- | --- |
| `GOGC=100` | 990–1,122 MB | 1,563–1,872 MB | 797 µs |
| **`GOGC=50`** | 874–918 MB | 1,407–1,486 MB | 820 µs |

The heap is mostly long-lived, so the default wastes its headroom. A fixed `GOMEMLIMIT`
would make a larger fleet thrash: at ten times the fleet the live heap alone was 3.5 GB.

## What went wrong

The fleet's rosters are 120 MB, and must be applied atomically. They are staged in log
entries of 1 MiB and committed by a last one. At first the staged parts had the highest key
prefix. The commit looks up 4,800 absent keys, each seek ended in a 1 MiB block of staged
data, and Pebble decompressed it again: 5.0 s of CPU in the apply loops of three nodes. We
had expected roster parsing to dominate. With the parts at the lowest prefix no seek reaches
them, and the benchmark's setup took 15.3, 18.3 and 14.0 s against 18.7, 16.1 and 16.8 s:
the profile is clearer than these wall times.

## Expiry without trusting one clock

Expiry is final, and a command carries only its proposer's clock. One node whose clock
jumps a week ahead would withhold every pending total. So each node reports its clock when
it sees something to expire, and the ledger uses the time that a majority has passed. That
is not enough: two nodes that were each wrong once, months apart, would form a majority. A
node whose clock is behind its last report therefore reports again. `testdata/expiry.txt`
has both cases. A center of one node has no second clock, and no such protection.

## Do the tests hold the rules?

We weakened 22 conditions of the ledger, one at a time, and ran its scripts. Four survived:
a delayed operation from the same leader's previous view, a write at a stale incarnation, a
freeze after the roster's expiry, and a roster change under a frozen interval by a node whose
clock is behind. Each now has a script, and all 22 are caught.
