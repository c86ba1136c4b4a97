# Decrypting `elgamal` totals

The center must find a logarithm within ±2^23 Wh times the included count: 2^33 candidates for 500 meters, and 2^37 for 8,000. It gets
4,800 at once. A corrupt aggregate costs the whole search.

Baby-step giant-step runs outward from a hint. The table is keyed by `y`, which a point shares with its negation, so it covers twice
its size. Giant steps share one inversion per batch, and batches grow from 8 to 256. Entries hold a 32-bit fingerprint, and each match
is verified by a multiplication, so a collision cannot give a wrong total.

Timings are from a 32-vCPU AMD EPYC VM with Go 1.26, shared with other builds. A core there is up to 1.8 times slower
when its sibling thread is busy, so compare figures within one table only.
One run of `go test -bench Logarithm ./internal/crypto/scheme/elgamal`:

| Baby steps | Memory | Build ms | 1e6 Wh from hint 0, µs | Failure, 500 meters, ms | Failure, 8,000 meters, ms |
| --- | --- | --- | --- | --- | --- |
| 2^14 | 256 KiB | 9 | 168 | 127 | 2,118 |
| 2^16 | 1 MiB | 36 | 94 | 34 | 578 |
| **2^18** | 4 MiB | 154 | 84 | 8.6 | 141 |
| 2^20 | 16 MiB | 639 | 52 | 2.1 | 44 |

The failure case chose the size. At 2^18 a bad aggregate costs milliseconds, and the build is short enough for every start of a center
node. It happens when the first decrypter is made, not at the first cutoff.

We expected the hint to matter, and it hardly does: the first batch covers ±2 MWh. A whole `Decrypt` takes 140-220 µs whether the hint
is off by 1e4 or by 1e6 Wh, 0.5-0.7 ms at 1e8, and 4-5 ms at 3e9. Most of the ordinary case is the constant-time removal of the pads
and the scale. The fleet's totals take about 0.9 core-seconds per interval.

Those figures used the library's points. With `internal/crypto/curve`, the two constant-time multiplications run on a faster field, and
the hint and each candidate take time in proportion to their 20 or so bits. For a total of 137 kWh, the median of 400 interleaved calls on
a busy core went from 253 to 137 µs with a nearby hint, and from 212 to 121 µs with hint 0. So the first interval, which has no previous
total, is no slower.
