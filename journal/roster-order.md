# Which roster follows which, and under which root

## Problem

A meter kept one highest version for each neighborhood. One replica could serve a scheduled epoch's amendment first, after which holders refused the current epoch's, and no total was published until
the next epoch. A stolen key could sign version 65535, which its revocation did not undo. Meters of the first release had never attested their root, and their fleet could not leave its single key.

## Order

Versions are compared within an epoch. Whatever a meter then accepts, it could have accepted in order, so the operator gains nothing. An earlier epoch never takes the unused key, which may already be signed for a later one.

| Against a stolen key | Verdict |
| --- | --- |
| Limit the step from one version to the next | A thief repeats it, and one step already collides with the next genuine version. |
| Drop every epoch of an older certificate | A routine change of certificate would erase the keys of a scheduled epoch. |
| **Drop those that the new roster contradicts** | A new epoch drops the same and higher numbers, and an amendment only a version that it cannot follow. The manifest gains the certificate's rank, because a forged roster can have the genuine epoch and version. |

Writing the attacks found two more effects. A forged epoch spends the key that the next genuine one lists, so that key becomes the unused one again. And a forged time made meters erase their epoch and mark all of
its intervals as used, up to its expiry. They now mark only up to their last reading.

A forged roster can also name the thief's key as the center's next one, and that key can sign route version 2^32-1. A stored route now counts only while it still verifies.

## A forged roster at the center

| Option | Verdict |
| --- | --- |
| Restore the center | The first remedy. It holds every interval since the backup, revokes all tokens, and needed empty fog nodes. |
| The authority continues above the forged version | Nothing is above 65535. |
| The authority picks an epoch number that the center has not seen | A thief can use them all, and later epochs would collide. |
| Sign the archive's schedule again, then rotate | It needs no key, but a meter that has erased that epoch refuses it, and two signings are always needed. |
| **A reset: one new epoch from the archive, and the meters' order at the center** | It reuses epoch numbers, so everything that is stored by one must tell the two epochs apart. |

Four things were stored or compared by number, and removing any one fix fails a test:

| What | Effect | Fix |
| --- | --- | --- |
| The center's key cache | The genuine epoch got the forged one's grants | Keyed by the committee's hash too |
| The fog's share offsets | The first total was `undecodable` | The table's key has four bytes of the seed. Deleting the table would not do: a replica that was down brings it back. |
| The generation, which is the sum of two versions | With equal versions, meters never fetched the genuine epoch | The center raises the route's version so that the sum advances by 1 |
| The rosters that outcomes name | A settled total would list other meters | Revoked rosters move to a key with their first interval |

A forged roster that lists no real meter leaves the authority without uploaded keys. The reset then lists the last ones, within their 45 days. After those it lists keys that nobody has: meters
install the header, upload new keys, and a rotation follows. Listing the expired keys would have prolonged them, because a meter does not count a key's age across certificates.

The total of the interval in which a reset arrives is lost if a forged epoch was in force: meters report it before they learn of the reset, and only once.

## Attesting the root

| Option | Verdict |
| --- | --- |
| Upload the enrollment record | A new message and a new table, and a dark meter would have to be left out of the roster. |
| Bind the root into the pads | The meter would make totals undecodable, instead of being absent. |
| **Sign the root's ID with each epoch key** | No bytes but a format. The authority lists no other key, and holders accept no other late key. |

Stored late keys have the old signature, so rosters have format 3, and only format 2 admits it. The center ignores stored next keys of the old form, and meters upload them again.

## Leaving a root

The handover travels inside each certificate, so it needs no message, and a meter that was dark for a year learns it with its next roster. It adds 164 B for a successor of three keys and a first root of one. It is possible once, because a
chain would grow every header for good. Its certificates rank above all earlier ones, and the meter pins the successor: otherwise the old key could issue a higher serial, or a second handover.
