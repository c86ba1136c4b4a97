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

The center is not covered. It stores rosters by epoch, and outcomes refer to them. Letting the authority continue above a forged version would still fail if that roster lists no real meter, because none would upload a key. The remedy
there is a restore. In a trial with two forged epochs it worked, but the first total of each genuine epoch with the same number was `undecodable`. With empty fog nodes both were published, which points at
the share offsets that the fog stores by epoch number.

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
