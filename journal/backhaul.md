# A substation's backhaul

## Problem

A substation of 2,000 relaying meters exchanged 1.2 MB per interval, which is 3.5 GB a month at 15 minutes, and often on a metered link. Its reports need 0.27 MB: 34 bytes on two streams out and two in.

I expected the 11-byte header of each record to be most of the rest. A count in the deterministic simulation showed otherwise. In one calm interval, three meshes sent:

| Content | KB |
| --- | --- |
| The list of heads, whole, in every heartbeat | 1,410 |
| Records | 537 |
| The collectors' state | 116 |
| All else, with TLS and HTTP/2 framing | 140 |

## Options

| Option | Verdict |
| --- | --- |
| A heartbeat every 1.6 s | The failure of a leader is noticed after 2.2 s instead of 1. |
| Replicate to one follower only | It halves the records. A survivor of two failures would have none, and a takeover would wait for a merge. Not built. |
| Send each field of the status only when it changes | The cursors and the windows change with nearly every answer. Each new field would need its own rule. Not built. |
| One DEFLATE stream for all envelopes | 0.40 MB, by the same count. A report takes about 38 bytes, and every ciphertext passes through the compressor. |
| **The same, with the records' values beside the stream** | A report takes 34.0 bytes, which is the roofline, and an unchanged heartbeat 21. |

The choice changes no decision of the state machine, so failover is as fast as before. Levels 2, 3, 4 and 6 gave 904, 904, 900 and 893 bytes for 25 reports, and level 6 took twice the time for 2,000.
Level 1 keeps no history across small flushes.

## Result

`scenarios/scale/substation-cost.yaml` on real processes, one run each, at the same time. The figure is twice `backhaul_bytes`, divided by the substations and the intervals.

| | MB per substation and interval | Fog CPU per report | Largest fog node |
| --- | --- | --- | --- |
| `20d2da5b`, in an earlier run | 1.23 | 739 µs | 69 MB |
| Before | 1.24 | 791 µs | 68 MB |
| Compression alone | 0.48 | 793 µs | 74 MB |

With the [relay tree](relay-tree.md) too, three runs gave 0.42 to 0.43 MB and 254 to 259 µs, against 1.23 to 1.26 MB and 830 to 849 µs for `20d2da5b` beside them.
The slowest total took 38, 39 and 55 s, and the last is not traced.

Most of the CPU gain is the tree's, which needs fewer datagrams and so fewer wake-ups. A profile then showed 17% in `getIdleTime`, which visited every missing meter for each report, and now runs only during a final round.
The prototypes' raw system calls and coarser pacing were not needed for the target of 400 µs, and were not tried.

## From 0.42 to 0.37 MB

I took the rest for heartbeats. A dump of every message of one run showed what a substation sends to its peers, and exchanges with the center, in its first interval:

| Content | KB |
| --- | --- |
| The ciphertexts, on two streams | 128 |
| Their headers, the status and the heartbeats | 38 |
| The backup of the meters' addresses, which is sent once | 40 |
| All other exchanges with the center | 19 |
| TLS and HTTP/2 framing (computed) | 20 |

The dump's envelopes, encoded again in each variant, give the streams' bytes in that interval:

| Variant | KB | Time in the compressor for each report (µs) |
| --- | --- | --- |
| Level 2, as before | 164.1 | 6.4 |
| Level 6; level 9 | 160.7; 159.5 | 9.4; 21 |
| The low byte of each slot beside the stream | 159.8 | 4.4 |
| **Both that and level 6** | 155.6 | 6.4 |
| Level 2, with sorted records and the differences of their slots | 156.6 | |
| The same, and the differences of the envelope's counters | 153.1 | |

Real batches mix four neighborhoods with a changing status, so the level matters more than the benchmark had shown. The last two rows change the order of records, or need a rule for each field, and were not built.
A request with addresses is now compressed with gzip, from cluster version 5 on. No other request is, because keys and ciphertexts would only cost the center time.

| Three runs each, of which the last two of both ran at the same time | MB per substation and interval | Fog CPU per report (µs) |
| --- | --- | --- |
| Before | 0.426, 0.422, 0.425 | 268, 263, 264 |
| Now | 0.365, 0.366, 0.365 | 230, 269, 265 |

The streams gain 0.02 MB in every interval. The addresses gain 0.04, because the scenario has only two intervals, and its simulated meters share a few sockets. Distinct addresses shrink to under half.
The run ends before the second idle period, which would add 0.01 MB (computed). No period or decision changed, so receipts and failover are as before.

## Cost

Each outgoing stream has a compressor of about 1 MB. Compressing and inflating take 16 µs for a heartbeat and 0.6 µs for a report, on each stream (`go test -bench . ./internal/fog/compression`).
The deterministic simulation passes envelopes uncompressed, so only the package's tests and the real processes cover this code. Nodes compress only after `upgrade finalize`.
