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

With the [relay tree](relay-tree.md) too, three runs gave 0.42 to 0.43 MB and 254 to 259 µs, against 1.23 to 1.26 MB and 830 to 849 µs for `20d2da5b` beside them. The target of 0.4 MB is missed.
The rest is heartbeats with their framing, and the center, which we did not measure apart. The slowest total took 38, 39 and 55 s, and the last is not traced.

Most of the CPU gain is the tree's, which needs fewer datagrams and so fewer wake-ups. A profile then showed 17% in `getIdleTime`, which visited every missing meter for each report, and now runs only during a final round.
The prototypes' raw system calls and coarser pacing were not needed for the target of 400 µs, and were not tried.

## Cost

Each outgoing stream has a compressor of about 1 MB. Compressing and inflating take 18 µs for a heartbeat and 0.7 µs for a report, on each stream (`go test -bench . ./internal/fog/compression`).
The deterministic simulation passes envelopes uncompressed, so only the package's tests and the real processes cover this code. Nodes compress only after `upgrade finalize`.
