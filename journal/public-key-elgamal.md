# Public-key ElGamal, with 64-byte ciphertexts

Textbook exponential ElGamal sends `r*G` and `M + r*Y`. Our scheme replaces `r*G` by the public point `H`, and `r*Y` by `e*H`, where the
meter and the center share `e`. `experiments/publickey` adds the textbook layer to the same masked point.

Timings are from a 32-vCPU AMD EPYC VM with Go 1.26, shared with other builds. A core there is up to 1.8 times slower
when its sibling thread is busy, so compare figures within one table only.
Three runs of `go test -bench . ./experiments/publickey`:

| | Secret key, 32 bytes | Public key, 64 bytes |
| --- | --- | --- |
| UDP payload of a report | 57 | 89 |
| Airtime of 2,000 reports at 50 kbit/s (computed) | 18 s | 28 s |
| Lone meter, µs, with a table for `Y` | 84-119 | 136-146 |
| Combining, µs per report | 5.7-6.3 | 10.7-12.4 |

The public-key form's attraction is that the center would need no secret per meter. But it needs them anyway: to send the scale, to
authorize sets, and for the pad without which a fog node could double a total. So the second point buys nothing, and breaks the limit
of 64 bytes per report.
