# Key setup

## No dealer, and no shares to deliver

A dealer would know every mask. Sending 64 encrypted shares per meter would put about 1.5 MB per neighborhood on the radio in each
direction, and a holder that was dark would lack them. Instead a meter and a holder derive a pad from their X25519 secret. The
first 43 pads *are* the shares, and the meter publishes 21 offsets for the others. A holder needs only the roster, and a joining
meter needs nobody online.

The shares sit at consecutive coordinates, so finite differences give the mask and the 21 other shares in about 1,800 additions
and no multiplication. One routine serves both fields.

## Problem: simulating 2.4 million meters

A real meter spends 3 ms here, and a holder 20 ms more. But the fleet needs 307 million agreements. At the 64 µs of `crypto/ecdh`
that is 19,700 core-seconds, just over 10 minutes on 32 cores before anything else runs.

Timings are from a 32-vCPU AMD EPYC VM with Go 1.26, shared with other builds. A core there is up to 1.8 times slower
when its sibling thread is busy, so compare figures within one table only.

| Step | `SetUpMeter` ms | `SetUpHolder` ms | Fleet, core-seconds (computed) |
| --- | --- | --- | --- |
| `crypto/ecdh` | 3.3-5.0 | 32-38 | 20,600 |
| Own AVX-512 assembly, [removed](vector-assembly.md) | 0.6-0.7 | 3.8-4.8 | 2,900 |
| CIRCL's X25519: 37-47 µs against 54-85 | 2.2-3.1 | 19-22 | 13,000 |
| Shared tables, on the field of `filippo.io/edwards25519` | 1.1-1.6 | 9.9-22.5 | 7,100 |
| **Shared tables, on CIRCL's field** | 1.0-1.3 | 8.4-15.0 | 5,500 |

In the simulator 500 meters multiply the same 64 public keys, and 64 holders the same 500. So each public key is mapped to the
Edwards curve and gets a fixed-base table. The results are the same bytes, lookups are constant-time, and no secret is shared.
Keys on the twist fall back to the ladder.

| Rows | KiB | Build µs | Multiply µs | Per use, over 64 uses |
| --- | --- | --- | --- | --- |
| 4 | 3 | 65 | 21.2 | 22.2 |
| 8 | 6 | 90 | 17.0 | 18.4 |
| **16** | 12 | 126 | 15.2 | 17.2 |
| 32 | 24 | 199 | 14.2 | 17.3 |

These are medians of 2,000 interleaved calls. 448 field multiplications are most of what remains. Wider windows would save
additions only with lookups indexed by secrets, which we refuse even in a simulator, because it runs the production code.

Keeping all tables would take 36 GB for the fleet. They are built at the second consecutive use of one list, so a lone meter
never builds any, and freed after the last holder or one idle second. Weak pointers were the first idea, but they would make
the hit rate depend on how often the collector runs.

In a real run with 30,000 meters and 15 fog nodes, setup and one interval cost all processes 176 CPU-seconds with the first tables, and 116
with CIRCL's field (one run each, at different loads). Table multiplications are 65% of the simulator's profile, building tables 7%, and HKDF 5%.

Rejected: computing each secret once for both of its parties. It would halve the work, but simulated meters would share secrets.
