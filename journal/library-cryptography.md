# Secrets on library cryptography

## Problem

To simulate 2.4 million meters, and to meet a budget of 100 µs per report, we had written point formulas, HMAC, HKDF, a second
X25519 and the field modulo 2^127-1. An auditor of a meter had to read all of it, although a real meter computes one report
every 15 minutes. The simulator's scheduling had also reached the public API.

## Decision

Meters and the center use `crypto/ecdh`, `crypto/hmac`, `crypto/hkdf`, `filippo.io/edwards25519` and `filippo.io/bigmod`. The tables
of [key setup](key-setup.md) and [encryption](meter-encryption.md), and the [allocation-free HKDF](symmetric-primitives.md), moved to
`internal/sim/accelerator`. They reach a meter through `simhook.Hook` only, and a test compares their bytes with the libraries'.

Timings are from a 32-vCPU AMD EPYC VM shared with other builds. These are ranges of three alternating runs of
`go test -bench Scheme ./internal/crypto/scheme/schemes`, for 500 meters:

| `elgamal`, unless stated | Own arithmetic | Libraries | Accelerator, before | Accelerator, after |
| --- | --- | --- | --- | --- |
| `Encrypt`, µs | 46-50 | 80-84 | 18-31 | 16-22 |
| `Respond`, µs | 44-48 | 77-86 | 14-24 | 13-17 |
| `SetUpMeter`, ms | 2.1-2.5 | 3.3-3.5 | 0.8-1.4 | 0.9-1.1 |
| `SetUpHolder`, ms | 16-18 | 26-34 | 10-28 | 12-17 |
| `Decrypt`, µs | 64-82 | 129-169 | | |
| `paillier` `Encrypt`, µs | 635-1,138 | 739-879 | | |
| `paillier` `Respond`, µs | 149-186 | 408-497 | | |

Wrong guess: that a simulated holder could sum its pads with the library. That doubled its answer, from 15-16 to 29-37 µs, exactly
when 250,000 holders answer at once. The sum went into the accelerator too.

## The fog's public data

Arithmetic of our own had to save over 10% of the fog's cryptography, which is about 8 µs per report. Medians of nine runs of
`go test -bench . ./experiments/fogarithmetic`, in µs per report of a neighborhood of 500:

| Operation | Library | Own | Saving | Kept |
| --- | --- | --- | --- | --- |
| Decode and add a point | 4.6 | 4.3 | 4% | Library |
| Interpolate 44 responses | 1.5 | 1.2 | 4% | Library |
| Add 21 share offsets | 1.1 | 0.2 | 11% | Own: `curve.PublicSum`, an integer addition with carry |

`paillier` offsets summed with `bigmod` took `Add` from 4.0-6.3 to 6.5-7.8 µs, so they are summed with `math/big`.

## Tags with `crypto/hmac`

| Option | µs per tag, three runs | Memory per key |
| --- | --- | --- |
| `hmac.New` for each tag | 0.70, 1.09, 1.10 | 32 B |
| **The same, with two digests from a pool** | 0.62, 0.71, 0.71 | 32 B |
| One `hash.Hash` kept per key, and in the processor's cache | 0.22, 0.22, 0.22 | About 700 B |

The last would save 1 µs of the 22 per report, at best: a key is used twice in 15 minutes, so its state is never in the cache. It would
cost a node with 240,000 link keys about 170 MB.

## A free consistency check

Holders know the scale, so with exactly `threshold` responses one of them can shift a total. Checking a 44th response separately
would repeat the interpolation. `Unmask` instead interpolates `f(x) * (1 + r*x)` through all 44, where `r` is a hash of the responses.
That has the same value at zero if they are consistent, and an unpredictable one otherwise, which the center cannot decrypt.
