# Delivering rosters over the radio

## Problem

A 500-meter roster holds 16 KB of keys alone. Key setup may cost 3 MB per neighborhood and epoch, which is 6 KB per
meter in both directions, and the share offsets take 720 B of that. It also must not delay a total: 3 MB is 8 minutes of
a 50 kbit/s mesh. The fog nodes that deliver the roster are not trusted.

The figures below come from real meters and stub fog nodes in virtual time, counting UDP payload both ways:
`go test ./meter -run Budget -v` and `go test ./meter -run xxx -bench HolderSetup -benchtime 1x`. Each rejected variant
was a one-line change to the chosen code.

## What to send

The authority signs a 187 B header that commits to the committee and to a Merkle root of the members.

| 500 meters, `elgamal`, no loss | New epoch | Amendment (one join) |
| --- | --- | --- |
| Every meter downloads all members | 9.42 MB | 0.49 MB |
| Non-holders download the committee again after an amendment | 2.80 MB | 1.35 MB |
| Holders download all members again after an amendment | 2.80 MB | 1.47 MB |
| **Chosen** | **2.80 MB** | **0.37 MB** |

A non-holder gets the header, its own Merkle proof and grant, and the 64 committee keys. A holder gets all keys, and the
committee as 64 slot numbers. Enrollment periods are sent only where they differ from the whole epoch. The keys come
first in the section and are append-only, so after an amendment a holder resumes at its old length.

The floor for this committee size is 436 × 2,048 + 64 × 16,000 + 500 × 672 B = 2.25 MB. The rest is headers, proofs and
datagram overhead. The margin to 3 MB is 7%, which retransmissions on a very lossy radio would use up.

Keeping the old keys had a side effect. A test of the check that an amendment changes no existing key could not reach
that check, because the Merkle root fails first. The check was removed.

The server keeps no state per meter: a request names a section, a roster version and an offset, and any replica can
continue a download. A push would need addresses and retransmission state in every fog node. It was not built.

## How many requests in flight

Seconds until the slowest of 16 holders is set up, with 0.2 to 1 s of delay and 2% (15%) loss each way:

| Window | 500 meters | 2,000 | 8,000 |
| --- | --- | --- | --- |
| 1 | 28 (58) | 82 (166) | 306 (599) |
| 4, the first version | 20 (46) | 55 (92) | 170 (306) |
| 8 | 18 (48) | 31 (81) | 133 (224) |
| 4, with loss detection | 19 (47) | 32 (97) | 98 (267) |
| **8, with loss detection** | **18 (48)** | **23 (75)** | **54 (190)** |
| 16, with loss detection | 18 (48) | 24 (70) | 36 (136) |

Wrong guess: that a lost request could keep its window slot until the next timeout. Every other reply restarts the
timer, so the window decayed to one and stayed there. The stand-in run exposed it: 95% of meters were set up at 42 s and
the last holder at 103 s. A request now counts as lost once 20 replies have overtaken it. That caused no spurious repeat
on the lossless radio: the byte counts above did not change. A window of 16 helps only the largest neighborhoods, and
lets one meter queue 3 s of a 50 kbit/s mesh.

## When to send

Every meter learns of a change at the same time, from the generation byte of an ack in the burst.

| Busiest minute, rotation with 6 hours of notice | kbit/s |
| --- | --- |
| Sync at once, inside the burst | 374 |
| Spread over the time between the deadline and the next close | 45 |
| **Also spread over half of the notice period** | **12** |

A meter ignores both delays if a report or an answer is waiting. A short notice therefore costs airtime, not readings.

The first version delayed right after the manifest, which is unsigned. `FuzzFaultyFogNode` found within 7 s that one
manifest with a late `first_interval` made a meter sleep through the rotation, while honest acks kept confirming its old
epoch. It could lose up to 96 readings. The meter now verifies the signed header first, and delays only the keys.

## When a meter may encrypt

A reading is encrypted once, so encrypting under a superseded epoch loses it. Asking before every report would add 107 B
and a round trip to an 84 B exchange. Instead the center accepts a change only three intervals ahead, and any contact
during interval `c` confirms the roster through `c + 1`. A meter that reports regularly never asks. One that has been
dark keeps its readings unencrypted until it has synced.

Open: a fog node that is cut off from the center for the whole notice period confirms a stale roster, and those readings
are lost as `wrong_epoch`. A day of notice makes that unlikely. Closing it needs a validity bound from the center in the
manifest.

## Memory

Simulated meters share verified public objects through `meter.Cache`, and read their secrets from the storage instead of
keeping a copy.

| Heap per meter, 500 meters, after one interval | `elgamal` | `paillier` |
| --- | --- | --- |
| No cache | 13.8 KB | 15.1 KB |
| One cache per neighborhood | 4.5 KB | 5.9 KB |

A holder of 500 peers stores 86 KB after a week, of which 48 KB are its 672 answers.
