# Raft over Pebble at the center

## Problem

1,200 proposals arrive within milliseconds, twice an interval. A killed leader must be replaced in about a second, on
machines that are too busy to keep a short timeout. The state grows by 2.4 GB a month, and the same code has to run in a
seeded simulation.

All timings are from a shared 32-core machine at a load average of 20 to 300. Compare them only within a table.

## Structure

The library's asynchronous storage mode splits a node into an event loop, a log writer and an applier, so neither an
fsync nor a bulk command delays a heartbeat. The log is also held in memory (32 MiB once applied, and up to 256 MiB while
a follower catches up), so the core needs no storage interface, and a simulation needs no Pebble. The library draws
election timeouts from a global source, so only a leader ticks it; followers use a seeded timer.

## Batching

`BenchmarkProposalBurst/nodes=3`, 8 processors for all nodes: the median time until the last of 1,200 proposals of 4 KB,
in three alternating runs of 20.

| Variant | ms |
| --- | --- |
| One fsync for each `Ready`, one proposal for each message | 177, 401, 496 |
| One fsync for all writes queued during the last | 50, 90, 106 |
| **Also one message for all queued proposals** | 58, 77, 86 |

Group commit is the gain. Batching proposals is within the noise here, and stays because it keeps a burst far below
the limits on queued and in-flight messages. The rest is 4.8 MB through TLS twice and into three databases twice. In the
real center a total costs about 0.2 ms of CPU on each node, so I stopped there.

## Elections

Simulated ticks of 50 ms until the next commit, over 100 seeds (`TestUnavailabilityIsShort`):

| Failure | Median | Maximum |
| --- | --- | --- |
| Silent leader, random timeout of 17 to 22 ticks (3 nodes) | 19 | 59 |
| **Silent leader, campaigns in node order, 2 ticks apart** | 18 | 18 |
| **Killed leader, with the closed connection as a hint** | 2 | 2 |

A narrow random range splits votes, and a wide one is slow. On sockets, `BenchmarkFailover` has a median of 33 to 35 ms
and a maximum of 55 ms. A false hint costs nothing, because the other nodes ignore the pre-vote. None of the 15
fault-free fleet bursts of the first three runs had an election, at load averages of up to 297.

## What failed

- **One stream for each peer.** Under the race detector, a 12 MiB entry took 23 s, and then did not commit in 30 s. Such an
  entry delays the heartbeats behind it, and the library repeats a probe, entries included, after every heartbeat
  response. With a second stream for control messages, and probes without large entries, it took 7 s. I did not time the
  two changes apart. Most of the remainder was the test's in-memory file system.
- **A block cache of 128 MiB with memtables of 64 MiB.** Pebble deducts two memtables from the cache, which left nothing.
  Half of the CPU time of an import went into reading the same blocks again, and 14 million outcomes were not stored after
  500 s (1.3 of 2.3 GB). With memtables of 32 MiB and 128 MiB beyond them, it takes 215 to 240 s.
- **Cancelling a snapshot transfer at a new term.** Two nodes joined 160 ms apart, and the second one's gate cancelled the
  first one's transfer. A crash-looping node would have done so forever. The Raft message now travels last, so a
  re-elected leader continues its transfer.
- **`ClientConn.ResetConnectBackoff`**, to reach a restarted peer sooner. In gRPC 1.85 it iterates over a map without its
  lock, as the race detector showed. The connection is replaced instead.

## What the libraries' sources required

| Finding | Response |
| --- | --- |
| Raft answers a single voter's `ReadIndex` before it has committed in its term | A read also waits for an applied entry of that term. |
| With asynchronous storage, a leader whose disk hangs keeps its lease, and refuses proposals once 128 MiB are unapplied | It resigns after 5 s, and reports that it is not caught up. |
| Raft silently replaces a membership change while another is pending | Changes name the membership that they modify, and are retried. |
| Pebble exits or panics on a failed commit, and retries a failed flush forever | All three stop the node with an error. Nothing is acknowledged. |
| An excising ingestion removes keys from open Pebble snapshots | Backups and transfers read through one iterator. |
| Damage near the end of Pebble's write-ahead log looks like a torn write | That is a rollback, which the gate repairs (`TestCorruptWriteAheadLogLosesNothing`). |

## Snapshots and backups

Both are one checksummed stream. The receiver writes table files, and one ingestion replaces the state, log and hard
state. Of 78 disk images taken around every fsync, link and deletion of one installation, 45 opened with exactly the old
state and 33 with the new. `BenchmarkSnapshot`, a million records, three alternating runs:

| Tables | MB/s | Bytes per record |
| --- | --- | --- |
| **Snappy, 4 KiB blocks (the default)** | 123, 155, 210 | 122 |
| No compression | 154, 164, 233 | 154 |
| 16 KiB blocks | 157, 210, 246 | 119 |
| Both | 187, 203, 274 | 151 |

I expected compression to dominate. The default already fills a 1 Gbit/s link, and a month of one neighborhood reads
744 blocks, which larger blocks would slow, so I kept it.

A restore runs on one node and draws a new cluster ID, so a node with a disk from before it is ignored, not merged.
Restoring on every node would have required a deterministic restore mark, and could not tell two restores of one backup apart.

## The real center

`centerbench` runs three center processes and 1,200 clients, and checks every total at the API.

With 48,000 neighborhoods and 8 processors for each node, the last total was readable after 4.6 to 4.8 s (five bursts,
no election). Each node then peaked at 6.1 to 6.6 GB, because rosters and keys take about 120 live bytes for each meter.

With 4,800 neighborhoods, 14.3 million stored outcomes and 2 processors for each node, in two runs:

| Measurement | First run | Second run |
| --- | --- | --- |
| Last total of a burst (5 each) | 0.72 to 1.24 s | 0.66 to 0.78 s |
| The same with the leader killed at its start (3 each) | 1.6, 2.5, 4.7 s | 2.2, 2.3, 3.9 s |
| Restart until ready (3 each) | 2.7 to 4.7 s | 2.7 to 3.5 s |
| Empty node until ready, under continuous bursts | 58 s | 85 s |
| Slowest total meanwhile | 1.8 s | 2.3 s |
| Backup | 2.4 GB in 16 s | 2.7 GB in 16 s |
| One neighborhood's month, median | 55, 60 ms | 47, 60 ms |
| One interval of the fleet, median | 57, 80 ms | 43, 81 ms |
| One day of the fleet as CSV, median | 1.4, 1.7 s | 1.5, 1.7 s |
| Peak resident memory of any node | 1.45 GB | 1.46 GB |
| Restart until all meter keys are derived | 92 to 116 s | 117 to 121 s |
| Last total of a burst just after all nodes restarted | 28 s | 55 s |

Query times include decoding and checking each row in the client, on the founding node and on the recovered one.

The remaining bottleneck is not consensus. A restarted node repeats 2.4 million X25519 agreements, about 110
core-seconds, and a total waits for its own 500. That is within the 75 s between cutoff and deadline even on two
processors, but with little margin, so a fleet's center nodes should have at least four.
