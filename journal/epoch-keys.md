# Epoch keys

## Problem

Pads came from the meters' long-term keys. A demonstration swapped out 43 holders in one proposal, read their state files, and decrypted
500 of 500 recorded readings, although a new epoch had been delivered. Pads had to come from keys that are gone when a meter is collected.

## The identity

| Option | Cost |
| --- | --- |
| A separate Ed25519 key beside the X25519 link key | 32 B more per slot, or 77 MB per fleet roster. An enrolled meter must prove its new key to an offline authority with the only key that the authority knows, which needs the next row's construction anyway. |
| **The X25519 key signs in its Edwards form (XEdDSA)** | A signing function of 12 lines on `edwards25519`, because `crypto/ed25519` takes only seeds. Verification is the standard library's, and new firmware can use any Ed25519 library. Enrollments carry over unchanged. |

The nonce was first a hash of the key and the message, as in RFC 8032. XEdDSA adds 64 random bytes, and here that matters: a fog node can have a meter sign
the same epoch key any number of times, and one bit flip after the nonce's hash then gives the long-term key, which a test in `internal/crypto/keys` recovers.
Verifying each signature before it leaves would miss a flip in the message that persists. So epoch keys are signed with fresh randomness. The enrollment record stays deterministic,
because it is printed repeatedly, and only for a caller that can read the key anyway.

## When keys are uploaded

| Option | Verdict |
| --- | --- |
| The center asks for keys before each rotation | Not built. Every new epoch, an urgent one too, waits for a round over the radio, and a storm in that round leaves its meters without keys. |
| **Always one key ahead:** installing an epoch consumes the unused key, and the same sync uploads the next | No new phase, timer or datagram type. A slot lacks a key only if its meter was dark for the whole previous epoch. |

One epoch of 500 meters with `elgamal`, UDP payload (`go test ./meter -run SetupTraffic -v`):

| | Before | After | Cause |
| --- | --- | --- | --- |
| Rotation | 2.81 MB in 6,536 datagrams | 3.04 MB in 7,536 | 0.11 MB for the certificate and the center's keys, and 0.12 MB for the upload and the listed key |
| Amendment | 0.37 MB in 2,128 | 0.50 MB in 2,128 | the longer header |

That is with one root signature; a second adds 33 KB. The upload is a sync request, so relaying and pacing were there already. The fog replies
only once the center has committed, and stores nothing. The manifest says whether the center has the key, so a restore of the center repairs itself.

I first meant a key to be valid for one neighborhood only. A split then has no committee, because all its meters have signed for the old
neighborhood. So a moving meter carries its key, and the authority checks the signature against the neighborhood that it leaves.

I also meant to put only epoch keys in the Merkle leaves, to keep a holder's download at 32 B per slot. A colluding meter could then sign a copy of
the victim's public epoch key, and the victim would accept that neighborhood as its own. The leaf has both keys, and holders check a second, flat hash.

## Late keys

The center appends a late key to its copy of the roster, outside the authority's signature, so it reaches the fog with no further code. It
does not change the generation, which would make all 500 meters fetch a manifest for something that 64 need.

Seconds from the close to the first total after the return, for 500 meters on a 60 kbit/s mesh with 5% loss, in three seeds of the
deterministic simulation (`TestDarkMetersRejoinWithoutDelayingATotal`). The total before the return takes 48 to 49 s.

| Holders fetch late keys | 1 meter returns | 40 return |
| --- | --- | --- |
| when a share request includes such a slot | 44, 50, 36 | 102, 115, 86 |
| **also after a notice, while the radio is idle** | 30, 39, 47 | 57, 52, 42 |

I had guessed that the first row would do. It stays as the fallback for a lost notice. Each separate return costs every holder a small sync,
an estimated 22 KB per neighborhood, so over 20 of them in one epoch would take it past 3.5 MB.

## The subgroup check

Verifying a signed epoch key, subgroup check included, takes 115 µs. `Roster.Validate` runs on every center node, so the check is only where a key
enters: in `roster.New`, in `Amend`, and with each signature of a meter.

## Upgrade

Dropping stored epochs of format 1 would have lost every pending reading, and stopped totals until the first rotation. Such an epoch instead
runs on, read as one whose epoch keys are the long-term keys. It is never delivered or amended again. Its readings have no forward secrecy.

The stored certificates, rosters and pending intervals are valid only at their own date, so the upgrade test builds the program with an overlay
that offsets `time.Now`. It can then run the changelog's commands unchanged. Building the old release in the test would have needed the repository's history.

[cryptographic-review.md](cryptographic-review.md) has three faults in the handling of the unused key, and their fixes.
