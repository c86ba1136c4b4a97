# An independent reading of the code

A model that wrote none of the code read it for broken library contracts, unbounded queues, data races, and any way to
lose an acked report, leak a reading or publish a wrong total. It also checked every fault test that had been changed.

## What was read

| Code | Against | Checked |
| --- | --- | --- |
| `center/consensus`, `core` | raft 3.7.0: `AsyncStorageWrites`, `rawnode.go`, `read_only.go` | Responses follow the fsync. Writes and batches keep their order. Only commit-only writes are skipped. A shared read barrier starts after its callers. |
| The same | Pebble 2.1.7: `Ingest`, `IngestAndExcise` | Tables are synced before ingestion. An unsynced update is always of committed entries. No value outlives its iterator. |
| `center`, `ledger`, `service` | btreemap's `Clone` | No published tree is cloned. A rejected command changes nothing. The view and freeze rules are those of the architecture page. |
| `fog`, `replica`, `recovery`, `store`, `udp` | Pebble's `vfs`, the architecture page | Each path to an ack, session restarts, merges, markers, and the order of sync, rename and directory sync. |
| `transport`, `pki` | gRPC 1.85: `SendMsg` | One sender per stream, no message changed after `Send`, streams cancelled, a role check in each handler. |
| `curve`, `keys`, `scheme`, `shamir`, `centerlink` | edwards25519's decoding and multiplications, bigmod's `Nat`, CIRCL's `x25519.Shared` | The point formulas, digit ranges and table selection. Canonical decoding, and clearing the cofactor before a secret is applied. Variable-time calls get public values only, apart from Paillier encryption and key loading. Operands are reduced. |

Constant time was judged from the Go source, and not measured. CIRCL's field code was not read, and
neither were `meter`, `api`, `wire`, or the center's status and explain code.

The race detector reported nothing in the tests of `center`, `consensus`, `transport` and `fog/...`. The fog shell had no test,
so `fog-kill`, `center-leader` and `roster-changes` also ran from a race build, on six shared cores: no race and no violation.
In that run `roster-changes` included 97.8% of the meters and expects 98%, with the simulator 843 ms behind schedule.
It passes in an ordinary build.

## Found and fixed

Nothing found could publish a wrong sum or leak a reading. Each test below failed before its fix.

| Defect | Effect | Test |
| --- | --- | --- |
| The fog log's reader searched an invalid frame byte by byte for the next one. Meters choose those bytes. | After an ordinary interrupted write, a frame inside a meter's record was replayed, and the disk lost the markers of all its groups. | `TestFrameWithinAPayloadIsNeverReplayed` |
| If the last frame began 1 to 3 bytes before a sector's end, its leading zeros counted as an unwritten sector. | A flipped bit dropped acked reports from that disk, and it kept its markers. | `TestFlippedBitInTheLastFrameIsDamageAtEveryAlignment` |
| A backup held its iterator while it waited for its client. | A center node could not exit, after a signal or a disk failure, until the client read on. | `TestStalledBackupDoesNotPreventAStop` |
| A fog node never closed the connection to a former peer. | gRPC dialed a removed node's address until the process ended. | `TestConnectionToAFormerPeerIsClosed` |

The manual's procedure for a stolen certificate lacked a restart: an open connection is never verified again.

## Our own HMAC and HKDF stay

Three runs of `go test ./internal/crypto/keys -bench Symmetric -cpu 1`:

| | Standard library | Ours | Computed gain |
| --- | --- | --- | --- |
| Tag | 0.88-0.91 µs, 512 B | 0.34-0.35 µs, 0 B | 1.1 µs and 1 KB of garbage per report |
| Derived key | 2.36-2.44 µs, 1,601 B | 0.76-0.77 µs, 0 B | About 500 core-seconds for the fleet's 307 million pads |

That is about half the gain in [symmetric-primitives.md](symmetric-primitives.md). It is still worth 40 lines: the hash is the library's,
the key has one length, nothing branches on a secret, and a test compares both functions with the library's.

## Changed fault tests

Only committed versions can be compared. A change made before a test's first commit is invisible here.

| Commit | Change | As strict? |
| --- | --- | --- |
| 26a46b9 | The [restore drill](restore-drill.md) checks its export before it erases. | Stricter. The retry is in the manual's procedure, the test lost its one exemption, and the journal matches the commit. |
| 5a28257 | `overload.yaml` floods one fog node at four times the rate, instead of all three. | **No**: a failover can avoid one node. The original is back as `flood-all-replicas.yaml`, and passes with both schemes. |
| 9ea7926 | The simulation no longer applied the deadline to runs without random faults. | **No**, and the commit does not mention it. The check is back, and only the three tests that script an outage are exempt. |
| e0008dc | Seeds that switch to short intervals scale their radio delay and clock skew too. | Yes. These are the bounds of every other seed. |
| e0c6284 | The history pairs an activation with the activated view. | Yes. It named the wrong view before. |
| 6f3aae8 | Fewer concurrent clusters, and no Paillier runs under 8 cores. | Yes. No limit changed, and CI runs the skipped ones. |
| 476d111 | `disk-full-and-slow.yaml` has a fifth interval. | Stricter. The center's slow disk now ends, but only at that interval's deadline. |
| d7208ec | The manual's test gives rosters 20 s of notice instead of 15. | Yes. It checks the same totals. |
| d20006a | The center tests' state reads wait for a barrier. | Yes. Those reads were never promised to be current. |
| 9db8c54 | One privacy mutation is gone. | Yes. Its check was deleted, and the attack still succeeds only without its rule. |
| ac27fb4 | The command size test uses a real disk. | Yes. |

## Duplicates

Low-order keys are now checked in `keys` alone, by a list, which also removed one set of our own curve formulas. The mutation
tests share `overlaytest`. One of two B-tree libraries is gone, and so is a package that only pinned modules. Outside generated
code, the other repeated runs of six lines are mostly imports and boilerplate.

## Left

- If a frame's *header* is destroyed, the reader must search its payload, and can still find a frame that a meter put there.
  The disk then counts as damaged, and a forged report can withhold a total but not alter one. A random checksum seed per file would end that.
- A flipped bit in the last frame still passed for an interrupted write at two alignments. [Format 2](fog-storage.md#format-2)
  later ended that.

## Second reading

Another model, which also wrote none of the code, checked three changed fault tests. It then read the changes since 66c38ca to
`fog`, `udp` and the ledger's registration, most of `meter` (not `schedule.go` or `storage.go`), and the request path and the
CSV, table and ESPI writers of `api`. The dashboard's scripts were only searched for calls that parse HTML.

| Change | As strict? |
| --- | --- |
| `HasScriptedOutage` (dad6aeb, 1d627b7, 5734e8d) | Yes. The four tests that set it each stop a fog majority, every meter link or the whole center, where no deadline is promised, and the original check never covered them. The deadline still applies after the outage. The restored check also covers lossy radios, which the original did not. |
| `TestBacklogDrainsNewestFirstOutsideCollectionTime` (5734e8d) | **No.** The reason was right, but it accepted the two oldest reports first even if the meter could already encrypt newer ones. It now expects one order, derived from what the meter had sent when its first reply arrived. |
| `churn.yaml` swaps 2 of 80 meters, not 3 | Yes, going by the journal: the first version was never committed. Two swaps are four changes, exactly the 5% cap. |

Each test below failed before its fix.

| Defect | Effect | Test |
| --- | --- | --- |
| The feed served stored outcomes without a read barrier, also with `included=true`. | A lagging or cut-off node gave every meter list that it held to a revoked token. | `TestStaleNodeGivesNoIncludedListsToARevokedToken` |
| Any overdue report reset the backlog wait. | One datagram, replayed every 50 ms, kept a total pending for the whole run of 230 intervals. | `TestReplayedReportPostponesWithholdingOnlyForABoundedTime` |
| A center node admitted 8 requests per fog node, which can now have 5 and a poll for each. | A refused poll counts as a failure, so a busy node's work could be copied to another. | `TestBusyNodeAdmitsEveryRequestOfACorrectFogNode` |

Ignoring every report that is not new would be wrong: a report for a frozen interval is never stored, and a meter must get through
those to reach an older one. So they count for as long as 672 reports take at the longest backoff. Two guesses were wrong on the way.
With a 2 ms backhaul the replay failed after 72 s without any fix, because a follower, which sees no replays, took over and withheld
between two of them. With 60 ms it succeeded. The first bound was then never reached, because it restarted after every outage, and
those takeovers counted as outages. It now restarts only after one longer than the deadline, and the total is withheld after 216 intervals.

Left: followers keep taking over while such a replay lasts, and a cut-off center node still serves its feed of totals, without
meter lists, to a token that was revoked meanwhile.

## Third reading

Another model, which wrote none of the code, read the changes from 48555e2 to 6b21625 in `curve`, `keys`, `fog`, `meter`, most of
`center` and most of `scheme` (not the logarithm search). It read the differences only, and not those of `api` or `sim`.

A separate differential test, which was not kept, compared `curve` with filippo.io/edwards25519 in 16,431 results, and all were
equal. It covered non-canonical encodings, the eight low-order points alone and added to others, aliased operands, short factors
up to 2^24 - 1 of both signs, and scalars around each power of two. Constant time was checked by reading, and was not measured.
