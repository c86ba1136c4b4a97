# Tuning Paillier

The targets were 10 times textbook encryption and twice `math/big` combining.

Timings are from a 32-vCPU AMD EPYC VM with Go 1.26, shared with other builds. A core there is up to 1.8 times slower
when its sibling thread is busy, so compare figures within one table only.
The command is `go test -bench . ./internal/crypto/scheme/paillier`.

## Combining

| Method | µs per ciphertext |
| --- | --- |
| `math/big` multiply and divide, without allocation | 9.6-10.2 |
| `filippo.io/bigmod` | 31-35 |
| Our Montgomery multiplication in Go, without conversions | 7.5-12 |
| The same in AVX-512 assembly, [removed](vector-assembly.md) | 1.5-2.4 |
| Two digits in base `N`: three half-size multiplications, two divisions | 5.3-7.9 |
| The same with Barrett reduction | 6.4-7.9 |
| `(unit, exponent)` with base-`N` digits | 5.4-7.7 |
| The same, two units at a time | 4.6-5.5 |
| **`(unit, exponent)` with lazy reduction** | **3.3-4.1** |

The first guess was that Montgomery form would win by avoiding division. It did not: compiled Go loses as much against the inner loops
of `math/big` as the division costs.

A 2,048-bit multiplication takes 0.8 µs and a division 2.1, so the winner avoids both size and division. Every ciphertext is
`unit * (1+N)^exponent` with both parts below `N`. The meter sends that pair, in the same 512 bytes, for one inversion (28 µs). Exponents
simply add, and the unit is half as long as a ciphertext. The running product is never divided: its top three chunks are multiplied by
precomputed powers of two. The gain is 2.4 times or more in each of four runs. With parsing and offsets, `Add` takes 3.6-4.8 µs.

## Encryption

| Method | ms |
| --- | --- |
| Textbook `r^N` | 17.5-19.9 |
| Fixed base, constant-time comb with 5 teeth, our Montgomery code | 1.9-2.4 |
| **Fixed base, comb with 8 teeth, entries as `(unit, exponent)`** | **0.82-0.93** |

That is 21 times. The exponent keeps its full 1,024 bits: 256 would be four times faster again, under a stronger assumption. The base is a hash of `N`,
so the public key is the modulus alone.

The comb runs in variable time. Its input is already masked ([masking.md](masking.md)), but an auditor had to follow that argument, and a meter
encrypts once in 15 minutes. So meters now use `bigmod.Exp`, and the comb computes the same bytes in the simulator's accelerator. Three alternating runs of
`go test -bench Scheme/paillier ./internal/crypto/scheme/schemes`:

| ms | Comb in the meter | `bigmod` in the meter |
| --- | --- | --- |
| `Encrypt` | 1.00-1.08 | 13.4-24.5 |
| `Encrypt` with the accelerator | 0.99-1.07 | 0.72-1.10 |
| `Decrypt` | 5.6-6.2 | 3.5-5.5, the same within the noise |

A meter no longer builds 1 MiB of tables. The tests that encrypt thousands of reports took twice as long, until they too used the accelerator.

## Decryption

The private key does need constant time, because fog nodes choose the ciphertexts. `bigmod` with both primes takes 4.2-6.2 ms, against
16-17 ms for the textbook formula. One prime would do for a plaintext this small, at half the cost, but that is the setting of the known
chosen-ciphertext attack on Okamoto-Uchiyama, so both residues are computed and must agree.

Loading the key multiplied and inverted the primes with `math/big`. `bigmod` has no constant-time inversion, so both inverses now come from Fermat's little
theorem: one modulo the prime itself, and one modulo 2^1279-1, which replaced `P+2` as the modulus of the exact division because it is prime. That takes 7-8 ms,
once in a process. The range check of a decrypted total went through `math/big` too, and is now a subtraction with borrow.
