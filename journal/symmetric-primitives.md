# Tags and key derivation without allocation

A fog node computes two tags per report, each under a different meter's key, and fleet setup derives 307 million pads. `crypto/hmac`
allocates its state for every key.

Timings are from a 32-vCPU AMD EPYC VM with Go 1.26, shared with other builds. A core there is up to 1.8 times slower
when its sibling thread is busy, so compare figures within one table only.
Three runs of `go test -bench Symmetric ./internal/crypto/keys`:

| | Standard library | Composed from `crypto/sha256` |
| --- | --- | --- |
| Tag of 45 bytes | 1.2-1.8 µs, 6 allocations | 0.30-0.35 µs, none |
| HKDF, 100 bytes of context | 3.7-4.7 µs, 19 allocations | 0.70-0.91 µs, none |

The compiler keeps a local `sha256.New()` on the stack. HMAC and HKDF on top of it are 40 lines, and a test compares them with the
standard library at 400 lengths.

Not built: caching each key's two hash states would save two of four compressions, about 0.1 µs, for at least twice the memory per key.
