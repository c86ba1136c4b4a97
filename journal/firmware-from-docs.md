# Writing a meter from the documents alone

**Problem.** docs/protocol.md claims to be enough to write firmware, but everything that checked it was written with
the Go meter in view. A gap would first show at a manufacturer.

**Method.** `conformance/` was written from protocol.md, cryptography.md and the vectors, without opening the Go source
of the meter, wire format, rosters or schemes until a real cluster had published totals with it. Python has neither
X25519 nor Ed25519 in its standard library, so even the curves are independent.

**Result.** Both schemes' payloads and both transcripts matched byte for byte on the first run. On the first cluster
that it joined, it set up, discovered a rotation, reported and answered under both schemes. No formula or layout was
wrong. These had to be guessed, or read from the vectors, and are now stated:

| Gap | Answer |
| --- | --- |
| No sample deployment file | `timing.interval` is a nested key, and there is a `format_version`. |
| `epoch` of `offsets`, which has no interval | The epoch to which they belong. Acks echo it, which tells apart two epochs' acks for interval 0. |
| "5% more" members | Rounded down. |
| Value of the Golomb-Rice padding | 1 bits. |
| Private keys in the vectors | Not clamped. |
| `floor(c / N) / unit` | The second division is modular. |
| "Any slot" in a `sync_request`, yet "must send the same bytes" | The vectors use slot 0. |
| Byte order of the vectors' `r`, and the replica of `link_key` | Big-endian; replica 0. |
| Order of messages | On the cluster, a share request arrived **before** the ack of the meter's own report. Firmware that waits for the ack and drops the rest would delay totals. |

**Proving that its share is needed.** With every holder online, a wrong share is corrected or never used, and the test
would pass anyway. Killing Go holders after their acks races with the share request. The test instead uses seven meters
(threshold 5, no dropout allowed): two Go meters report and exit, and only then does the Python meter get its reading.
No set can be frozen earlier, and exactly five holders remain. With 1 added to the scalar of its ElGamal response, the
total stayed pending and the test failed.

**Not shown in version 1.** The Python meter has no storage, moves or removal, and the cluster test has no amendment or route change,
so those parts of protocol.md are checked only against the Go meter.

## Version 2

A model that had written none of the Go code repeated the method, with diagnosis.md as a third page. Both transcripts and
both enrollment records matched on the first run, and on its first cluster the meter uploaded keys and followed a rotation.
Again no formula or layout was wrong. The vectors had no probe, report request, multicast or diagnosis, so that code
could not be checked at all. They were added after it was written, and after reading the Go meter.

| Gap | Guess | Answer |
| --- | --- | --- |
| Query 1 for an interval without a report | The diagnostic without a proof | **Wrong:** the payload is empty. |
| How long a report stays provable | For ever | At least until the next final ack. Firmware that forgets it at its own ack looks unresponsive. |
| "Each run of `group_size` slots of the bitmap" | Set bits, and not positions | Right |
| Whether a pad digest includes the weight | Yes | Right |
| `y` in the proof was not defined | `s*x` | Right |
| Whether an amendment may lower the expiry | Yes: rule 1 did not forbid it | **Wrong:** the Go meter refuses it. |

The cluster test stopped working for two reasons that the documents do state. A Go meter that exits after its ack now waits
for the freeze, which waits for the Python meter, so both totals were withheld. And a total needs six of the seven answers,
not five. The test now pauses one Go meter after its report.

**Not shown.** The Python meter's late keys and NAT mode have never run. Its `paillier` diagnostic and group response matched
the Go code's in one comparison, which is not a test. It verifies multicast
datagrams from the vectors, but joins no group.
