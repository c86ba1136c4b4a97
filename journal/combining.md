# Combining and unmasking `elgamal` reports

Timings are from a 32-vCPU AMD EPYC VM with Go 1.26, shared with other builds. A core there is up to 1.8 times slower
when its sibling thread is busy, so compare figures within one table only.
The command is `go test -bench Scheme/elgamal ./internal/crypto/scheme/schemes`.

## `Aggregator.Add`

It takes 4.1-5.9 µs per report, against 138-144 µs for [Prio3Sum](prio3.md). The square root alone takes 3.6 µs on an idle
core and 4.4-4.9 µs on a shared one, which is nearly all of it. Its 251 squarings take 2.8 µs on an
idle core, which is the floor without vector instructions.

The 21 offsets are added as 320-bit integers and reduced once, in `Bytes`. Their range check reads one byte each, because all but
2^-127 of canonical scalars are below 2^252. The call does not allocate.

| Idea | Result |
| --- | --- |
| Send `x` too, and skip the root | A report would have 89 bytes instead of 57. Airtime binds before CPU. |
| One root for two points, since their sum needs only `x1*x2` | The sign of that product needs both roots. |
| Our own decoder on CIRCL's square root | `Add` takes 5.4 against 6.8 µs on a shared core, and the same on an idle one. First rejected, and kept once all points used that field. |
| 16 roots at once in assembly | 1.0 µs. [Removed](vector-assembly.md). |

## `Unmask`

At consecutive coordinates, Lagrange coefficients are integers over one common denominator: a binomial times one small factor for
each absent holder. So the multi-scalar multiplication uses short scalars, and divides once at the end. The integer form also made
`internal/crypto/shamir` independent of the field.

At first this gained less than we expected, because the library's sum always runs 256 doublings and builds eight multiples of each
point. `curve.SumPublicTerms` runs as many doublings as the factors have bits, with four multiples, on CIRCL's field. Medians of 400
interleaved calls, in µs on a busy (quiet) core:

| Responses | Library | `SumPublicTerms` |
| --- | --- | --- |
| The first 43 holders | 828 (412) | 449 (260) |
| 43 of the first 47 | 866 (430) | 565 (309) |
| 43 of the first 60 | 1,007 (502) | 713 (392) |

The 46 square roots are about 45% of what remains. Dividing the coefficients by their greatest common divisor gained 6% in the last row
and nothing in the others, and was not kept.

## Locating wrong holders

Trying every pair with a fresh interpolation would take 2,016 times 0.7 ms. Berlekamp-Massey does not work on points, because it
multiplies syndromes by each other. But removing a *guessed* coordinate `x` from the syndromes is linear, `S[k+1] - x*S[k]`, and the
next guess is one more subtraction. Two wrong holders among 64 are located in 6-10 ms with `elgamal` and 0.2 ms with Paillier. The
search uses the first syndromes only, and colluding holders can make those cancel, so each candidate is checked against all.
