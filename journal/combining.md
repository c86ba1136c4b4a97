# Combining and unmasking `elgamal` reports

Timings are from a 32-vCPU AMD EPYC VM with Go 1.26, shared with other builds. A core there is up to 1.8 times slower
when its sibling thread is busy, so compare figures within one table only.
The command is `go test -bench Scheme/elgamal ./internal/scheme/schemes`.

## `Aggregator.Add`

It takes 4.7-6.2 µs per report, against 138-144 µs for [Prio3Sum](prio3.md). Decoding the point alone takes 3.3 µs on an idle
core and 5.5-6.0 µs on a shared one, so nearly all of it is one square root. The 251 squarings of that root take 2.8 µs on an
idle core, which is the floor without vector instructions.

The 21 offsets are added as 320-bit integers and reduced once, in `Bytes`. Their range check reads one byte each, because all but
2^-127 of canonical scalars are below 2^252. The call does not allocate.

| Idea | Result |
| --- | --- |
| Send `x` too, and skip the root | A report would have 89 bytes instead of 57. Airtime binds before CPU. |
| One root for two points, since their sum needs only `x1*x2` | The sign of that product needs both roots. |
| Our own decoder on CIRCL's square root | 4.9 against 6.0 µs on a shared core, but 3.5 against 3.3 on an idle one. Not kept. |
| 16 roots at once in assembly | 1.0 µs. [Removed](vector-assembly.md). |

## `Unmask`

At consecutive coordinates, Lagrange coefficients are integers over one common denominator: a binomial times one small factor for
each absent holder. So the multi-scalar multiplication uses short scalars, and divides once at the end. With 43 of the first 49
holders it takes 600-720 µs, and with 43 of all 64, 620-790 µs. We expected a larger gain: the library always runs 256 doublings,
and the 43 square roots cost 240 µs regardless. It is 1.4 µs per report for 500 meters, so we stopped. The integer form also made
`internal/shamir` independent of the field.

## Locating wrong holders

Trying every pair with a fresh interpolation would take 2,016 times 0.7 ms. Berlekamp-Massey does not work on points, because it
multiplies syndromes by each other. But removing a *guessed* coordinate `x` from the syndromes is linear, `S[k+1] - x*S[k]`, and the
next guess is one more subtraction. Two wrong holders among 64 are located in 6-10 ms with `elgamal` and 0.2 ms with Paillier. The
search uses the first syndromes only, and colluding holders can make those cancel, so each candidate is checked against all.
