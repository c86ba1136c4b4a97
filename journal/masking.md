# Masking

## Problem

The operator holds the decryption key and sees every report, so homomorphic encryption hides nothing from it. Privacy has
to come from masks that cancel only in a large sum, and that can be removed when meters are missing.

## Options

| Design | Late report | Recovery bytes, 40 of 500 missing | Verdict |
| --- | --- | --- | --- |
| Pairwise masks, each missing mask reconstructed | reveals its reading | 103,200 | built and lost: [pairwise-masks.md](pairwise-masks.md) |
| Masks that cancel by themselves, missing ones recovered as a sum | reveals its reading if one meter is missing | as below | not built: the same leak |
| Double masking, as in Bonawitz et al. | safe | one share for every meter, present or not | not built: more traffic than the first |
| **A closing mask, recovered together with the missing masks** | safe | 5,375 | chosen |

A holder returns minus the sum of its shares of the included masks. That is independent of every excluded mask, and has the
same size for any dropout. The price is a recovery round in every interval, and one answer per interval, which a holder must
remember across reboots.

## Holes found in the first design

**The scale could reveal a reading.** Readings are multiplied by a secret scale so that a fog node cannot add to a total.
The center chooses it and sends it to each meter separately, and nothing made it send the same one. With `s1` for one meter
and `s2` for the others, the total is `s1*x + s2*rest`: two small unknowns in a large field, found by search. An integrity
feature had broken privacy, with no colluder and no broken rule.

- A commitment to the scale in the signed roster would need the center whenever the offline authority signs.
- Dropping the scale would let any fog node shift totals.
- Chosen: hash the seed into every pad. A holder with another seed than an included meter adds a value that appears nowhere
  else, so its response is noise. This costs no bytes.

The same attack had a second route: a holder that extends its pads for a joining meter could be given a new seed for the new
slots only. Its state now begins with a fingerprint of the seed.

**The Paillier mask field was too small.** With `p = 2^61-1`, an altered aggregate is uniform among 2^61 values, of which 2^37
are in range for 8,000 meters. That is one wrong total in 2^24 tries, and a fog node may retry. With `2^127-1` it is 2^-89.
The 21 offsets grow from 168 to 336 bytes, so a payload has 848 bytes instead of 680. `2^89-1` would have given 2^-51 for 764
bytes, but Paillier is not the scheme for narrow radios anyway.

**Low-order components.** Any curve point is accepted as a report or response, because a subgroup check costs a scalar
multiplication, 13 times the cost of combining. The center multiplies by 8 before it applies a secret, so the outcome cannot
reveal the scale modulo 8. Error location also multiplies by 8, or it would disagree with decryption about who is wrong.
The curve library accepts non-canonical encodings, so we reject them first.

**Two gaps in the rule on interval length.** A reading had to last one interval, but two readings could overlap after a clock
step. And the interval length came from a file that the roster's signature does not cover. Overlap is now forbidden, and the
meter pins the length.

## Checked and found sound

- A malformed Paillier modulus: the plaintext is uniform before it is encrypted.
- A committee of 1 to 3: the threshold equals the size, there are no offsets, and the floor of 5 withholds every total.
- The operator using a holder's public key as its fog or center key: every derivation has its own label.
- A holder's pad with itself comes from `a*a*G`, which is as hard to compute as any Diffie-Hellman secret.

Paillier turned out to add no security here. The center pad already hides the total from fog nodes, and the mask hides the
reading from the center. That is what later allowed variable-time encryption ([paillier-tuning.md](paillier-tuning.md)).
