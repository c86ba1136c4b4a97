# Finding a meter whose reading is out of range

## Problem

One meter reported 2^50 Wh under its real key. Every total of its neighborhood was `undecodable`, and each
[diagnosis](diagnosis.md) cleared all 500 meters: it tested keys with an encryption of zero, and its Schnorr proof said nothing about the
plaintext. The total had to resume within 16 intervals, with either scheme, and the operator must learn nothing about a reading.

## Leaving out a block in each interval

Holders answer for one set per interval, with at most 10% missing. So each interval is one group test, and a failed test costs its total.
It needs no new message or firmware. `go run ./experiments/exclusion` models it for 500 meters, with 1,000 seeds. Counts include the first failure:

| Faulty meters | Other meters missing | Totals lost before the next is published: median, worst | Seeds with over 16 | Intervals until it is named: median, worst |
| --- | --- | --- | --- | --- |
| 1 | None | 5, 10 | 0 | 12, 17 |
| 1 | 2% | 7, 13 | 0 | 13, 19 |
| 1 | 5%, other ones in each interval | 8, 14 | 0 | 14, 20 |
| 1 | 5% | 10, 19 | 171 | 16, 25 |
| 1 | 8%, other ones in each interval | 13, 20 | 235 | 18, 26 |
| 1 | 8% | 24, 46 | 664 | 28, 51 |
| 2 | None | 73, 634 | 867 | 80, 641 |

The missing meters use up the block. Two faulty meters must land in one block by chance. The evidence is also circumstantial: a meter that reports
correctly while a neighbor is left out gets that neighbor quarantined. And the only retest of a repaired meter is to risk a total.

## A range proof on demand

The hard part is to tie a proof to the stored report. These were worked out on paper, and not built:

| Option | Why not |
| --- | --- |
| A Bulletproof on the `elgamal` report, which is a Pedersen commitment | Its value base is `s*G`, which the verification equation gives to the fog, and with which the fog can shift totals. That can be repaired, but `paillier` has no counterpart: its mask is a PRF value that only the holders can vouch for. |
| Holders commit to their `paillier` shares on the curve | Arithmetic modulo 2^127-1 inside another group needs a second range proof for the quotient, and leaves the report's offsets unchecked. |
| Open the reading plus noise of 2^30 Wh | It leaks a little in every interval, and cannot separate 2^23 from 2^26. |
| Holders unmask `blinding + c*report`, with a Fiat-Shamir challenge | Two challenges for one blinding give the report's mask. Holders would need a tag from each meter, or a durable record of their answers. |

The last one works once the fog commits to the challenge first. **The blinding's mask is derived from the hash of the nonce,** so each mask meets
one challenge only, and nobody stores anything. The meter sees the hash, commits, and only then learns the nonce. With an interactive challenge, a
plain proof of 25 binary digits over the integers fits one datagram, and needs no inner-product argument. Its opening is the very
value that the holders' unmasking must give, so it needs no proof of equality between two groups either.

That test covers the key, the scale, the offsets and the report, so it replaced the encryption of zero and the Schnorr proof instead of joining them.
Running the old test first and the proof only after a second failure would save airtime on damaged keys, but cost a second total and keep two protocols.

One faulty meter of 500, with 64 holders, no loss and 160 B of overhead per datagram:

| | Encryption of zero | Range proof |
| --- | --- | --- |
| Requests | 761 | 1,261 |
| KB on the air, `elgamal` | 432 | 845 |
| KB on the air, `paillier` | 764 | 1,224 |
| Finds 2^50 Wh | No | In the interval of the first failure |
| Finds a `paillier` report that was damaged after encryption | No | Yes |

A meter spends 3 ms on the proof, and the fog 0.9 ms on each (`go test -bench . ./internal/crypto/rangeproof`).

## In the simulation

`go test ./internal/verify/simtest -run OutOfRangeCosts -v -diagnosis-seeds 10`. In a storm the same 8% are dark for three intervals, and the leader crashes during the diagnosis.

| Case | Meters, link | Totals lost | Named, after the close | Later totals |
| --- | --- | --- | --- | --- |
| Calm | 500, uncapped | 1 | 71-79 s | 46-47 s |
| Calm, `paillier` | 250, uncapped | 1 | 77-89 s | 46-47 s |
| Three meters, in every second interval | 200, multi-hop at 150 kbit/s | 1 | 128-152 s | 40-76 s |
| Storm | 400, multi-hop at 300 kbit/s | 1 | 231-295 s | 72-97 s |
| Storm, `paillier` | 200, multi-hop at 300 kbit/s | 1 | 209-399 s | 88-118 s |
| Storm, in which one of 12 collectors is down | 200, multi-hop at 150 kbit/s | 1 | 90-112 s | 70-71 s |
| Storm, on a link at its capacity | 400, multi-hop at 150 kbit/s | 1, or 2 in one seed | 325-585 s, and in that seed in the next interval | 86-179 s |

The last row is not in the test, because that link also misses a deadline in 3 of 20 seeds without any faulty meter. Its second loss came from a first total
that was collected only with the next one. There, the meters that return after the storm are suspects, and their first total leaves most of them out: it had 360-386 of 399.

Wiring that lost, on that link:

| Option | Result |
| --- | --- |
| Charge a request and its answer to the window as one-way datagrams | They cause echoes. As tracked requests, the meter was named at 659 s instead of 742, in one seed. |
| Always send diagnosis before retries and acks | Meters without an ack retry. After the acks, unless the neighborhood has a current total, the meter was named 3-37% sooner, in six runs. |
| Send it before retries while a total is still below its floor | 5 of 24 later totals missed the deadline, against none. |
| Start a probation at the first ignored pass | Congestion put 11 healthy meters on probation in one seed of six. It now takes three passes. |
| Wait for the window of the last request's collector | One silent collector stopped all diagnosis until it returned. |

## What the first design missed

**A test clears one report.** A quarantined meter returned with one correct report and spoiled the next total: 4 of 8, in
`TestIntermittentAttackerSpoilsOneTotal`. Ignoring a test until the next interval did the same. Such a meter is now on probation, where each report is tested before
the seal, and spoils 1 of 8. Probation is a countdown and not an end time, so that a faulty leader cannot record one that never ends.

**Paillier plaintexts need not be integers.** A meter can add `p/2 mod N` to its plaintext. A test multiplies that by a weight and a challenge, and
sees nothing if either is even, while the total's plaintext is out of range. Odd factors are worse, because the blinding can then cancel the half every time.
Decrypting each report alone would take the center 2 to 3 s and 256 KB for a neighborhood. Instead the center multiplies a total's plaintext by the least common multiple of 1 to 256,
so that small fractions of either sign do no harm. A larger denominator survives a test about once in 100 times.

**A faulty meter could select the holders that test it.** A meter that fails is tested again with only the holders that match its pad digests. If it is a holder, it can forge the
digests so that exactly a threshold match, and shift its own response to cancel its excess. It was then cleared, and the other holders were named. With slightly fewer matches,
it had no result for ever. The second test now needs one match more, and anything undecided counts as an ignored pass. That exempted committees with at most one spare
holder answering, where the attack still worked: the meter was cleared, and an honest holder named. Now no test clears a holder unless `threshold` others have responded. With one spare, a
meter that accuses a holder cannot be told from a holder that lies about that meter, so the meter is left out in both cases. The liar gains nothing, since its silence would block the total. Two colluding holders can still pass.

**Request IDs were the nonces.** They count up, so a meter could predict its challenge and cancel any excess. Nonces now come from a PRF under a key of the fog node.

## Repaired offsets

A meter that had uploaded wrong share offsets got its correct ones stored in the center's record. Any leader could write that record. With malformed
entries for all slots, no later leader counted a report until the next epoch. Checking their length would not help against well-formed wrong ones: every
meter then failed, and the record had room to repair 15. The record now has only a bitmap of the slots whose stored offsets are stale, and each leader fetches theirs
from the meters and tests them. Nothing that a fog node writes there outlasts one test. The cost is one test of those meters after each change of leader.

## Limits

The argument for privacy is in [docs/diagnosis.md](../docs/diagnosis.md#why-it-reveals-nothing). It has attack tests and a second implementation of the
meter's side, but no outside review, and [the earlier review](cryptographic-review.md) predates it.
