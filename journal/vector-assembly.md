# AVX-512 assembly: faster, and removed

Key setup and combining apply the same field operations to hundreds of independent points, which suits the 52-bit vector
multiplier of recent x86 processors. Commit `e4b45d7` added about 300 lines of assembly: arithmetic modulo 2^255-19 on 16 lanes,
and a 4,096-bit Montgomery multiplication. It matched the libraries in differential tests and fuzzing. Commit `244e101` removed it.

Timings are from a 32-vCPU AMD EPYC VM with Go 1.26, shared with other builds. A core there is up to 1.8 times slower
when its sibling thread is busy, so compare figures within one table only.

| µs | Before | Assembly | Today, without it |
| --- | --- | --- | --- |
| X25519, per peer | 64 | 6.0 | 42, or 17 with shared tables |
| Combine one `elgamal` report | 5.6 | 0.9-1.0 | 4.7-6.2 |
| `Unmask` | 570-630 | 290-370 | 600-720 |
| Combine one Paillier ciphertext | 7.5-12 | 1.5-2.4 | 3.3-4.1 |
| Paillier encryption | 1,900-2,400 | 610-660 | 820-930 |

It lost on other grounds. The system is to be written in Go, on maintained libraries, with each piece of logic once. This was
unaudited assembly that handled private keys, and every operation existed twice, for processors with and without the extension.
It also hid that the portable path missed both Paillier targets. Writing it before trying the libraries properly was the
mistake: the replacement meets those targets with less code.

What was given up: about 4.5 µs of fog CPU per report, and a factor of 7 in the center's and fog nodes' one-time key agreement
with their meters, for which tables do not help.
