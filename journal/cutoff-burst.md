# The center's CPU at the cutoff

All 4,800 totals are frozen and published within a second, so every core-second that the center spends then is added
latency. The aim was to halve it. We reached about a third less.

## Where it went

`go run ./internal/center/centerbench -faults=false -processors 6`, with three nodes and their clients on 6 cores of a
machine at a load average of 20 to 140. These cores ran at about half their quiet speed: a signature took 40 to 47 µs,
against 23 alone. The table has one profile for each column, in µs per total, summed over the nodes.

| Step | Before | After |
| --- | --- | --- |
| Decrypt | 248 | 148 |
| Hash the included list and sign | 59 | 69 |
| Read and hash the frozen set, and authorize 64 holders | 84 | 61 |
| Apply and commit, serially on each node | 155 | 114 |
| Flushes and compactions | 87 | Before the cutoff |
| Garbage collection and sweeping | 88 | Before the cutoff |
| gRPC, TLS, Raft, the feed and scheduling | 230 | 207 |

The first three rows are fixed by the protocol: three scalar multiplications, two square roots and 41 KB of SHA-256. They
are the roofline, and now 46% of the whole, or 0.22 s on these 6 cores. The serial floor is the apply loop, at
4,800 × 38 µs = 0.18 s.

## Changes

Each row adds one change to the row above. The figures are from three alternating runs of 9 bursts.

| | CPU per total, µs | Median latency, ms | Kept |
| --- | --- | --- | --- |
| Before | 878, 809, 809 | 728, 653, 711 | |
| Hash keys and IDs without temporary lists (32 KB per total) | 877, 868, 839 | 975, 681, 685 | yes |
| Enrolled and frozen sets in memory, and slots decoded by gap | 859, 803, 680 | 742, 646, 574 | yes |
| Flush and collect garbage at the close | 711, 663, 676 | 624, 566, 585 | yes |
| Faster point arithmetic in package `curve` | 634, 596, 566 | 619, 530, 541 | yes |
| 512 gRPC stream workers, which keep their grown stacks | 604, 591, 570 | 592, 543, 525 | no |

Three more pairs of the first and the last kept row gave 976, 963, 928 µs against 634, 575, 572 µs, and 846, 1,236, 893 ms
against 692, 489, 563 ms.

A node writes and allocates almost only in the burst, so that is where the memtable filled and the heap reached its goal.
Doing both at the close moves that work by 45 s, and does not remove it: with a flush in every interval, flushes and
compactions cost about 150 µs per total. The first change gains nothing by itself. It stays because a burst allocated
about 200 MB on each node, which is all the headroom that a collection leaves. Stream workers are an experimental API,
and their gain is within the noise.

## What else we tried

- CIRCL's Ed25519 signs in 23, 29, 24 µs, and the standard library's in 23, 23, 33 µs.
- The median is close to the maximum, so we suspected that the feed lagged. It is within about 0.1 s of the responses.
  The cause is that the freezes take the first half of the CPU time.
- With real fog nodes (900 neighborhoods on 6 cores), the center used about 2.3 ms per total in the 3 s around the cutoff,
  idle load included: totals arrive a few at a time, and each batch costs a Raft round, three fsyncs and three feed
  responses. We did not build a linger at the leader. A full fleet's totals already arrived in 52 to 190 batches.

## Memory in the soak

In `soak`, a center node grew from 62 to 113 MB in 1,000 intervals, without leveling off. Goroutines and file descriptors
stayed flat, and the heap profiles attribute the growth to log entries. Three bounded stores were still filling: the
retained Raft log (32 to 40 MiB), two memtables (64 MiB) and the block cache (128 MiB).

To reach those bounds we ran bursts of 120 neighborhoods back to back, without cgo as in a release, and exported the
whole history from node 0 every 500 intervals. Resident MB, in one run:

| Intervals | 0 | 500 | 2,000 | 4,000 | 6,000 | 8,000 | 10,000 | 12,000 | 13,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Node 1, without queries | 79 | 262 | 264 | 256 | 262 | 254 | 261 | 256 | 264 |
| Node 0, with exports | 106 | 271 | 321 | 383 | 476 | 495 | 545 | 573 | 582 |

Node 1 is flat, so publication does not leak. After 12,000 intervals node 0 had a live heap of 296 MiB, with every store
at its bound: 147 of cached blocks, 64 of memtables and 39 of log entries. Its resident size was still rising by 9 MB in
1,000 intervals, down from about 40. We suspect fragmentation, and did not confirm it.
