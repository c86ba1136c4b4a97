# A meter's flash wear

## Problem

A holder replaced its whole state file at each of its three commits per interval: the reading, the share response and
the ack. The target was 200 MB a year.

## Options

| Option | Verdict |
| --- | --- |
| An append-only log that discards a torn tail | Damage to the last record looks like a torn write. Discarding it undoes a commit, and a holder that forgets its response can answer twice. Rejected. |
| The same, with a committed length in a header | Safe, but two blocks and two syncs for each commit. Not built. |
| Separate files for keys and history | A partial loss could keep the key and drop the history. Rejected. |
| **A snapshot and 32 preformatted sectors, each with a checksum** | Chosen. One write within one sector, no change of file size, and no tail to discard. |

It assumes that the device writes a 512-byte sector atomically. A torn sector stops the meter, which then needs a new
identity; it never undoes a commit.

## Measured

A holder of 500 meters (`BenchmarkHolderWrites`), in MB a year, one run each. The device column is the sector count of a
loop device with ext4 and 4 KiB blocks, over the benchmark's 24 days.

| | Written by the meter | Written to the device |
| --- | --- | --- |
| Whole file at each commit | 9,391 | 14,358 |
| Sector log | 81 | 529 |
| Sector log, and three erasures a day that replace the file | 126 | 565 |

The target holds for the first column only. 106,000 commits a year are 435 MB in 4 KiB blocks, whatever they contain.
The reading and the response must each be durable before they are sent, so even without the ack's commit the floor is
287 MB. `O_DIRECT` could write single sectors, but a flash page is no smaller than the block, so it would lower only
the figure. The device column includes the first week of each of its two starts, when nothing is erased yet.

A wrong guess: I first took `write_bytes` of `/proc/self/io` for the device's load. It gave 2,210 MB, four times the
loop device's count.

## After a failed sync

The storage used to sync its file at open, to make the previous process's last write durable. That fails on ext4, which marks a page clean when its writeback
fails. On a loop device whose backing store refused one block, a commit failed, the next process read it from the page cache, and it was gone after a remount.
A holder could so send a response, forget it, and answer for a second set.

| Option | Verdict |
| --- | --- |
| Write the last sector again | One block, but it does not cover a rename whose directory sync failed. |
| Read with `O_DIRECT` | Not on every file system, and it does not cover the rename either. |
| **Replace the file at open** | Chosen. The commit survived the remount. A start costs as much as one of the three daily erasures. |
