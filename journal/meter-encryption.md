# A meter's cost per report

The budget is 100 µs. A report is `(s*x)*G + key*H`, where `H` changes every interval, so a lone meter cannot amortize a table for
it. The first version took 92-111 µs: 69 for `key*H`, 21 for the generator, about 11 to hash to the curve, and 5 to encode.

Timings are from a 32-vCPU AMD EPYC VM with Go 1.26, shared with other builds. A core there is up to twice as slow
when its sibling thread is busy, so compare figures within one row only.

| Change | Its own gain |
| --- | --- |
| Store `s*G`, and multiply it by the 24-bit reading instead of multiplying `G` by a full scalar | 8-15 µs, in three alternating runs |
| A one-row table on CIRCL's field for `key*H` | 68-70 to 58-60 µs, interleaved |
| Simulated meters share `H`, and a table for it | `Encrypt` 69-98 to 21-36 µs; `Respond` 63-80 to 15-21 µs |

The last change is for the cutoff, when about 250,000 simulated holders respond at once. A lone meter uses each `H` at most twice,
and never builds that table.

`H` comes from rejection sampling and not from Elligator. Its input is public, it costs two square roots on average, and firmware
needs only SHA-256 and the point decoder that it already has for Ed25519.

## One point type, on CIRCL's field

A report still took 95-116 µs. Only the table used CIRCL's field, whose multiplication takes 16 ns on a busy core against 23 for
`filippo.io/edwards25519`. These are medians of 400 interleaved batches of `Encrypt`:

| Change | µs |
| --- | --- |
| All points on CIRCL's field, projective tables that need no inversion, and one doubling chain for the key and the reading. They were one rewrite, and not timed apart. | 106 to 84 |
| Conditional moves instead of masks in the lookup, one addition fewer per doubling, and 9 multiplications per table entry instead of 13 | 84 to 80 |
| Tables on the stack, and no parity correction for the key | 48.0 to 45.6, and 45.8 to 44.8, on a quiet core |

Secret factors have the digits -1 and +1, so no lookup yields the identity. Such digits represent only odd numbers. That is no
limit modulo the group order, and an even reading is corrected by one constant-time subtraction.

`go test ./meter -run '^$' -bench Interval/elgamal`, in µs per report, alternating with commit `48555e2`:

| | Before | After |
| --- | --- | --- |
| Alone | 94, 120, 102 | 86, 87, 79 |
| Beside other builds, before the last change above | 125, 104, 100, 114 | 84, 77, 88, 101 |
| Median of 32 copies, each pinned to one vCPU | 119, 133, 120 | 99, 107, 103 |

So the budget is met, except with every hardware thread busy. A profile of pinned copies has 38% in the 252 doublings, 20% in additions,
13% in the hash, 5% in encoding, and 11% in `MemoryStorage`, which moved a holder's 672 answers twice for each report.

## Rejected

| Idea | Result |
| --- | --- |
| Blinded inversion by `math/big` | 3.7 against 4.2 µs. |
| Blinded variable-time division steps (safegcd), about 90 lines | 2.0-2.4 against 3.2-3.9 µs. We expected to save 3 µs, and 2% does not justify our own multiprecision code. |
| `big.Jacobi` to reject a non-square before its root | 22 µs, against 4.4 for the root. Our own would cost about as much as those division steps, and run twice to save one root. |
| Five-bit digits | A lookup takes 92 ns instead of 40, which cancels the 13 additions saved. |
| A field multiplication in Go, with operands in registers | 20-22 against 17-19 ns. |
| CIRCL's X25519 ladder, at 42 µs | It yields no sign for `x`, and recovering that takes a second ladder. |

## A simulated holder's answer

`Respond` with the shared table, for 500 meters, on a busy core:

| µs | Before | The new point type | Pads summed in runs of slots |
| --- | --- | --- | --- |
| Pads not in the cache, 0.5% missing | 30.9 | 30.1 | 26.7 |
| The same with 8.5% missing | 30.7 | 30.2 | 26.4 |
| Pads in the cache | 28.8 | 27.5 | 23.6 |
| No pads at all | 23.4 | 22.6 | 22.1 |

What remains is 64 additions and one inversion. The holders' own reports build the table, so it costs nothing at the cutoff.
Keeping the sum of all pads and subtracting the missing ones could save at most the 4.6 µs between the first and last row. It needs
a second form of the holder's state, and would gain a real meter nothing, so it was not built.
