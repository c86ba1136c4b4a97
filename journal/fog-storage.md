# Fog storage: an append-only log instead of Pebble

## The problem

A fog node keeps about 4 MB of share offsets and a few hundred KB of unsettled reports. All of it must be in memory to
be combined and merged, and the disk is read only at start. The node has 64 MB in all, and each ack waits for an fsync
on three of them.

## Options

`go run ./experiments/fogstorage` writes 50 intervals of 6,000 reports in synced batches. CPU per report, three
alternating runs on a busy machine:

| Reports per fsync | Log | Pebble |
| --- | --- | --- |
| 50, the usual load | 5.2, 5.1, 5.1 µs | 7.1, 6.8, 6.4 µs |
| 2,000, saturation | 1.16, 1.13, 1.13 µs | 1.27, 1.39, 1.41 µs |

The guess was that Pebble would cost several times as much. It costs a quarter more: the fsync dominates both. The log's
figure includes the in-memory tables, which a node on Pebble would need as well.

## Why the log

CPU alone would not justify 400 lines of our own. Two other things did.

- **Damage must be an answer, not an error.** The view rules need to know whether a disk is intact, and a damaged disk
  should still contribute the records that it has. The log tells an interrupted last write from other damage, drops the
  markers in the second case, and goes on.
- **Memory.** The process already maps 36 MB of its own binary. Pebble's memtables and cache would have taken most of
  the rest.

The log is rewritten at every start. After a failed fsync, Linux may keep pages that were never written and mark them
clean, so what a restarted process reads is not known to be durable until it has been written again.

## What was wrong

The independent reading found two faults in telling an interrupted write from damage (independent-code-reading.md). The
test that flips every bit of a log had passed, because it used one file and so one alignment.
