# An independent review of diagnosis and epoch keys

**Problem.** The privacy suite had only the attacks that the authors of each rule had thought of.

**Method.** A model that had written none of the code read the documents, then both schemes, the meter, the fog's diagnosis
and recovery, the center's check, the roster and trust packages, and the authority's rules. The adversary has every server key,
writes all proposals, controls the network and the wall clocks, and deviates. This is a reading with tests, and neither a proof
nor an outside audit. No timing was measured.

**Result.** It found nothing wrong in the masking or in diagnosis. Every finding is in the life cycle of keys and enrollments.

## Findings that were fixed

Attacks 1 to 4 are in `internal/verify/privacytest`. Each recovered the victim's exact reading from the unmodified product, and
still does once its rule is removed.

| | Attack | Needs | Cause | Fix |
| --- | --- | --- | --- | --- |
| 1 | `cancelled_move` | One exception for a legitimate split, and 49 idle meters. No key. | After the victim's move was cancelled and its rosters had expired, the authority took it for a new meter, which has no established peers. | A meter with a former enrollment is never new. |
| 2 | `one_key_in_two_neighborhoods` | Holders' storage after the erasure, and two rosters that list one key | A sync chose the unused key when it verified the enrollment, and spent it after the next download. Two interleaved syncs both installed it, so it outlived the first epoch. | Spending the key restarts the other syncs. That also repeats their check of the certificate's serial. |
| 3 | `epoch_withheld_from_holders` | Holders' storage at any later time; that epoch's totals are lost | A pad needs only the holder's public key. A holder that never gets the roster started no timer for the private one. | The unused key expires 45 days after the last erasure. |
| 4 | `key_signed_before_any_roster`, `key_signed_after_false_omission` | Extracted epoch keys, but no long-term key | `stale-key` believes the epoch number that the meter has signed. Without a roster a meter signed for any number, and with a header alone for the next one, and then spent the key on the current epoch. | It signs for the next epoch only after it has verified its entry in the latest. |
| 5 | A root of 2 of 5 keys | Being the one who combines the public keys | Holders were told to check only that their own key is listed. With two extra keys the whole ceremony succeeded, and showed them no key count. | `root sign` shows the count, and the manual requires exactly the holders' keys. |

Options that lost:

- **For 3, a fixed lifetime from the key's generation.** It would have to exceed the 90 days of lead plus two epochs. It would also expire
  the first key, which the enrollment record lists, in a meter that is installed months before its enrollment. The chosen rule costs a
  meter that has been powered without a roster for over 52 days at most one epoch.
- **For 4, comparing keys by value** in the authority or the center. Holders would still accept the presigned key as a late key. And
  meters whose first roster expired before they started legitimately offer the listed key again, so their rotation would never reach 90%.

## Findings that are only bounded

The threat model said "at most 52 days". Against an operator that prepares, that was false.

| Finding | Evidence | Why it stays |
| --- | --- | --- |
| A roster signed 90 days ahead is usable at once with the clock set ahead, and is exposed for 142 days. | `TestClockSetAheadExposesAnEpochFor142Days` | Starting the timer at the first use would let one wrong clock value erase an epoch that is in force. |
| Uptime that is not yet stored is lost at a reboot, so a reboot in every interval stops the timer. | `TestRebootInEveryIntervalExposesAnEpochAfterItsErasureTime` | The same operator can leave the power off. Storing more often only raises the rate of reboots, and wears the flash. |
| A leader can quarantine any meter, and a meter can frame 21 holders. | Reading only | The leader can omit reports anyway. With wrong offsets too, such a meter removes the spare response and can shift the total as a holder, but only a total in which it could lie about its reading. |
| A new meter among 49 idle ones, and doubling a neighborhood a year before removing its homes. | Already in the threat model | The first looks exactly like a new street. Keeping memberships for ever would stop the second, but every neighborhood would then need an exception whenever half of its meters have been replaced, and exceptions would become routine. |

## Attacks that failed on paper

- **Different sets for different holders,** now also with different roster versions. Each holder may omit 15% instead of 10%. With 21
  colluding holders, a second linear relation needs about a quarter of the honest meters omitted on average.
- **The center's bit as a Paillier oracle.** With an empty set it tests whether a plaintext is a multiple of `2^127-1` below `2^176`,
  which finds a chosen report's plaintext with probability `2^-78` per query. Even that plaintext gives a fog node neither the
  reading nor the scale, because the center pad is used once.
- **A holder that answers wrongly for one meter.** The meter's digests exclude it, and the meter passes with the others. A wrong response with the right
  digest takes `2^64` hashes within one timeout. A component of low order changes the digest too.
- **A holder that adapts its error to the check of `threshold + 1`.** The challenge hashes its response, so each try succeeds with about `2^-94`.
- **A proof by a faulty meter.** It is about the true report, which is still masked. The verifier learns at most the fault's difference.
- **One key for X25519 and signatures.** The operator chooses the fog keys, but sees only tags under a hash of each agreement. The signature
  labels differ, and the nonce hashes the secret with the whole message.
- **Two late keys for one slot, or another meter's key as one's own.** Pads bind the slot and both keys, so the responses are unrelated.
- **A replayed multicast after a reboot.** The signature covers the neighborhood, epoch and interval. It causes a repeated report or a true ack.
- **Replies to unlisted meters.** They hold only signed public data. Invented keys can draw two of them a second, outside the airtime schedule.
- **Closures, superseded epochs, and amendments before a scheduled epoch.** Earlier memberships outlive a closure, and an amendment changes at most 5%.

## Arithmetic on secrets

Field, scalar and point operations on keys, pads, scales and readings all come from libraries. The project composes them in three places: the
signature with an X25519 key, the proof, and Shamir's differences. The Python meter reproduces all three. Its own multi-precision code is the
Paillier comb, on the randomness and the masked plaintext, and `PublicSum`, which outside the simulators sees only public offsets. The center's Paillier
primes pass through `math/big` at generation and loading. Tests of a pad against zero use `==`, and can reveal only that a word of it is zero.
