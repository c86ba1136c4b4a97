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
Lists with a key on the twist fall back to the ladder.

| Rows | KiB | Build µs | Multiply µs | Per use, over 64 uses |
| --- | --- | --- | --- | --- |
| 4 | 3 | 65 | 21.2 | 22.2 |
| 8 | 6 | 90 | 17.0 | 18.4 |
| 16 | 12 | 126 | 15.2 | 17.2 |
| 32 | 24 | 199 | 14.2 | 17.3 |

These are medians of 2,000 interleaved calls. 448 field multiplications are most of what remains. Wider windows would save
additions only with lookups indexed by secrets, which we refuse even in a simulator, because it runs the production code.

Keeping all tables would take 36 GB for the fleet. They are built at the second consecutive use of one list, so a lone meter
never builds any, and freed after the last holder or a short idle time. Weak pointers were the first idea, but they would make
the hit rate depend on how often the collector runs.

In a real run with 30,000 meters and 15 fog nodes, setup and one interval cost all processes 176 CPU-seconds with the first tables, and 116
with CIRCL's field (one run each, at different loads). Table multiplications are 65% of the simulator's profile, building tables 7%, and HKDF 5%.

Rejected: computing each secret once for both of its parties. It would halve the work, but simulated meters would share secrets.

## Comb tables

A comb needs a quarter of the doublings of the windows above for the same size. So a committee's keys have 8 rows, and the
members' keys 4, instead of 16. On a busy core `SetUpMeter` went from 1.56 to 1.37 ms, and `SetUpHolder` with 8 rows from
12.0 to 10.2 ms. Four rows cost 4-12% more than eight, and are for memory.

## Problem: the stand-in took 58-63 s and 13 KB per meter

The limits are 60 s and 10 KB. Sampling a run of 57.5 s on 32 cores showed 5 s to start the cluster, 6 s until the first
downloads were complete, 33 s of computing with a third of the cores idle, and 13 s for the unluckiest meter's retries.

The simulator paced the *starts*, but a meter computes 5-20 s after its start. With that dead time in the control loop the
load oscillated. Starting faster would not do either, because a backlog of over 0.5 s makes meters time out. And holders finished
their downloads over several seconds, so many neighborhoods' tables were alive at once.

Now a meter that has its peers' keys calls `Cache.QueueKeySetup`, and waits. Its shard runs the queued agreements when no other event
is due, one neighborhood at a time. Holders start first and compute last, which hides their long downloads and retries.

| Step, each added to the previous one | `elgamal` s | KB per meter | `paillier` s | KB per meter |
| --- | --- | --- | --- | --- |
| Commit `48555e2` | 58.6, 68.9, 62.4 | 13.5-14.0 | 54.2, 63.5, 57.4 | 14.6-16.0 |
| Comb tables of 8 rows | 56.6 | 11.0 | 53.3 | 13.2 |
| The queue, batches on the stack, an idle timeout of 0.4 s instead of 1, and a collector headroom of 15% instead of 40% | 43.9 | 8.2 | 38.2 | 9.8 |
| **Four rows for members, and a headroom of 12%** | 43.8, 46.5, 43.3 | 7.4-7.6 | 37.7, 38.5, 38.0 | 8.9-9.1 |

The first and last rows alternated. Memory is the peak at the end of key setup, or of the whole run in the third row. Radio traffic is
2.90 MB per 500 meters with `elgamal`, retries included.

Wrong guess: that faster arithmetic would shorten setup. It saved 11% of the simulator's CPU and one second. At a quarter of the size, on 8
cores, the queue alone gave 40 s with `paillier`, but still 13.9 KB: the collector's headroom multiplies the tables and download buffers too.
Batches on the stack cut the garbage from about 90 to 40 KB per meter, which pays for the smaller headroom. A fleet with more shards than
cores keeps 40%, because it is within the limit and short of CPU.

The cores are now busy from 12 s to about 35 s. In the first 170 s of the whole fleet's setup, the simulator had 25-28 cores once the cluster
was serving, at 46 s, and set up each quarter of the meters in about 68 s.

Not built: a holder agrees with the 64 holders twice, as a meter and as a holder. That is 6% of all agreements.
