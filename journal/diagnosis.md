# Finding the meter that spoils a total

## Problem

One meter that damaged its reports made all four totals of its neighborhood `undecodable` in a run on real processes, and nothing named
it. Four wrong holders did the same with `paillier`, and ten with `elgamal`. [docs/diagnosis.md](../docs/diagnosis.md) specifies the result.
The test was first an encryption of zero with a Schnorr proof, and the figures here are for that. A [range proof](range-proof.md) has replaced it.

## How many groups per round

A datagram costs about 160 B beyond its payload, and a holder's value 32 B, so one request asks for up to 32 groups. For 500 meters and 64
holders without loss, counting the 500 diagnostics:

| Split into | One faulty meter: requests | KB on the air | Ten: requests | KB on the air | Center checks |
| --- | --- | --- | --- | --- | --- |
| 2 | 1,145 | 589 | 1,154 | 821 | 134 |
| 4 | 889 | 476 | 1,026 | 736 | 122 |
| **8** | 761 | 432 | 962 | 768 | 153 |
| 23 | 697 | 447 | 1,090 | 1,024 | 253 |

That is under two minutes of a 60 kbit/s mesh, which is idle for thirteen.

## What the first design missed

**Errors cancel.** The first scripted test flipped the same key bit in ten meters. Two of them, with opposite signs, shared a group, which
passed. A firmware fault is just that correlated. Testing the survivors again in another partition would only make it rarer, so each meter has a
32-bit weight that depends on the nonce.

**Dark meters escape.** With 5% dark, one of ten faulty meters misses the diagnosis 40% of the time, and spoils the next total. Leaving out all
untested meters would exceed the dropout limit. So a meter stays a suspect until it passes, its report triggers its test, and the seal waits for that.
The same rule releases a repaired meter, so there is no retest timer.

**A proof can be an oracle.** A Schnorr proof is zero-knowledge only for a true statement about a known report. Given a grant for another scale, a
meter proves a point that differs from its report by a known multiple of the reading. Under a second roster, it proves a report that it must never
produce. Either lets the operator test guesses, and the privacy tests recover the reading when the matching check is removed.

**Pads do not reveal every wrong holder.** The simulator's fault damages only real responses. We considered a proof of equal logarithms, which
`paillier` lacks, and Berlekamp-Massey, which stops at 10 errors and does not work on points. Instead a holder computes its answer again, and
repeats the stored bytes if they agree. That releases nothing new, and serves both schemes.

**Trial decryption is unsafe.** The old recovery left out one or two holders at a time until a total decrypted. Among `threshold + 1` inconsistent responses,
leaving out a correct one accepts another's deliberate shift. It was not restored.

## What the simulation found

`go test ./internal/verify/simtest -run TestDiagnosis -diagnosis-seeds 20`, with another 5% dark in each interval, and a leader crash during the diagnosis:

| Design | Totals lost to ten wrong keys at 60 kbit/s: one, two, three | First outcome |
| --- | --- | --- |
| Delay `undecodable` until the tests end or the deadline nears, so that a new leader still has the reports | 5, 12 and 3 seeds | 112-126 s |
| **Keep the last settled interval's reports while there are suspects** | 14, 6 and 0 seeds | 79-104 s |

The second loss remains because such a mesh has no time to test 25 returning suspects before the seal. If the total can do without them, they
are left out once, and it has as few as 451 of 475 live readings. Giving those tests priority over other neighborhoods' reports was not tried.

With exactly 44 correct holders, one total stayed pending for 32 minutes. Wrong guess: that vetting had missed a holder. We made each confirmation vet
again, and kept that, but the same symptom then appeared on real processes. The recovery did not search again after a late response.

These tests also showed that the meters of an `undecodable` total were acked as included, because acks came from the frozen set.

Twice the injected faults cancelled in a real sum, and the system rightly found nothing. The test now flips a different bit in each value.
