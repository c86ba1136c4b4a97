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

## Format 2

Two more alignments remained. Flipping every bit of a last frame at all 512 offsets found them: a header that starts 1 to 3
bytes before a sector's end, where only the length's leading zeros lie, and a last sector that holds only zeros of the
payload, or a single set bit. The frame was dropped and the disk kept its markers.

| Option | Verdict |
| --- | --- |
| Call every invalid last frame damage | A power loss of all replicas could then withhold totals. |
| Keep the format, and search for one bit that repairs the checksum | An unwritten last byte of 0x01 is the same file as a flipped one, and two flipped bits are missed. |
| Pad each frame to a sector | Moves the header, but the tail still needs nonzero padding, of 256 B on average. |
| **Two set bits in the first byte, and a last byte of 0xff** | Chosen: one byte per frame. |

Only the last was built. The bits also mark the frame's format, so one reader serves both formats, even if the log's first
frame is damaged. That frame keeps the old layout: format 1's reader would otherwise find no valid frame, and replace the
log by an empty one after a downgrade.

Still indistinguishable from a crash: truncation or a zeroed sector in the last frame, and a flipped bit in a last frame
that has a whole sector of zeros. Ciphertexts and offsets are pseudorandom, so the latter takes a faulty meter too. Each
equals a rollback of one disk by one write, which views tolerate.
