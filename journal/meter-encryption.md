# A meter's cost per report

The budget is 100 µs. A report is `(s*x)*G + key*H`, where `H` changes every interval, so a lone meter cannot amortize a table for
it. The first version took 92-111 µs: 69 for `key*H`, 21 for the generator, about 11 to hash to the curve, and 5 to encode.

Timings are from a 32-vCPU AMD EPYC VM with Go 1.26, shared with other builds. A core there is up to 1.8 times slower
when its sibling thread is busy, so compare figures within one table only.

| Change | Its own gain |
| --- | --- |
| Store `s*G`, and multiply it by the 24-bit reading instead of multiplying `G` by a full scalar | 8-15 µs, in three alternating runs |
| A one-row table on CIRCL's field for `key*H` | 68-70 to 58-60 µs, interleaved |
| Simulated meters share `H`, and a 24 KiB table for it from its 16th use | `Encrypt` 69-98 to 21-36 µs; `Respond` 63-80 to 15-21 µs |

The last change is for the cutoff, when about 250,000 simulated holders respond at once: 4.5 core-seconds instead of 18. A lone meter
uses each `H` at most twice, and never builds that table.

With the meter's own bookkeeping, `go test -bench Interval/elgamal ./meter` gave 91-128 µs per report in 30 runs, with a
median of 111, while the load average was about 80. So the budget is missed on a saturated machine. A profile there attributes 39 µs to
`key*H`, 15 to its table, 15 to the hash, 9 to the reading and 5 to encoding.

`H` comes from rejection sampling and not from Elligator. Its input is public, it costs two square roots on average, and firmware
needs only SHA-256 and the point decoder that it already has for Ed25519.

Not built: CIRCL's X25519 ladder takes 42 µs, but yields no sign for `x`, and recovering it takes a second ladder.
