# Summing ciphertexts at relays

## Problem

A storm total of 4,000 relaying meters takes about 90 s, and one of 1,000 takes 48 s. Earlier entries [listed the costs of sums](relays.md#why-relays-do-not-add-ciphertexts), and
[took polling, not airtime, for the limit](parent-queries.md#where-the-time-goes). Nobody had measured either.

## Experiment

[A patch](../experiments/summedciphertexts) leaves the system as it is, and charges the radio less for each bundle. So it has none of a real design's costs: overlapping sums, repeated fetches, or a relay's computing time.
A bundle is still limited to 720 B as charged, and each report still costs its name of 3 B. The runs are `relays-150` from seed 90000, with 10 seeds of 1,000 meters, 6 of 4,000 and 3 of 6,000.

| Airtime of one attempt on one hop, in a calm interval | 1,000 meters | 4,000 meters |
| --- | --- | --- |
| The heads' answers (s) | 5.8 | 19.6 |
| The part that goes away without ciphertexts and tags | 41% | 65% |
| That as a part of the answers and the polls, which carry the acks too | 25% | 44% |
| Handoffs, summed over the whole mesh (s) | 85 | 550 |
| The part that goes away | 7% | 26% |

| A bundle has | 1,000: calm, storm p50 (s) | 4,000: calm, storm p50 / p95 (s) | 6,000: calm, storm p50 (s) |
| --- | --- | --- | --- |
| A ciphertext and a tag for each report, as today | 36.3, 48.7 | 77, 96 / 103 | 113, 140; a third pass |
| One ciphertext for each neighborhood, and each report's tag | 35.8, 48.5 | 50, 57 / 72 | |
| One ciphertext and one tag for each neighborhood | 35.6, 48.5 | 42, 55 / 71 | 80, 63; all pass, and one live meter is omitted |
| Only the names, which no encoding can beat | 35.9, 48.6 | 42, 55 / 63 | |

At 1,000 meters sums gain nothing, because the readings and the cutoff set the time. At 4,000 they would gain 40 s, so the earlier conclusion was wrong: the border router is idle for most of the time,
but stop-and-wait polls take time in proportion to their bytes. The last report arrives after 38 s instead of 74. Sums reach the bound of the last row, and the cutoff and 8 s of shares then set the time.

## What a real design would give up

| Property | Today | With sums |
| --- | --- | --- |
| Exactness | The fog checks each report's tag, so a relay can only drop one, which costs time. A faulty meter can misstate only its own reading, and a diagnosis names it if the total does not decrypt. | No tag covers a sum, and a report's tag is useless without its ciphertext, so the second row is no remedy. A relay that names a report without adding it makes the total undecodable. One that adds a value changes the total, although every single report passes its test. |
| Each meter once | A set of reports ignores a duplicate. | A meter that changes its parent hands over its entries again, which is routine in a storm. Two sums that overlap cannot be combined or split, so one is discarded, and its other meters are fetched singly. |
| Failover | A new leader merges the replicas' sets, and continues at each head's cursor. | The replicas may hold overlapping sums. A receipt would cover a report that no replica can use alone. |
| Late totals and diagnosis | Single reports are added, tested and removed. | They need the single reports, so relays would keep them too, and one bad meter would cost a second collection. |
| Privacy | Nobody can decrypt a report, or any sum but the frozen one. | The same, because the masks still need the holders, who answer for one set. But a relay's list of names would no longer show what is in the aggregate, so the proof of a published set would rest on relays. |

## Decision

Sums stay out of the product. They gain nothing at the usual size, 4,000 meters meet the deadline without them, and the fog could no longer check that a total is the sum of its listed meters.
The same time can be sought without that risk, by overlapping the polls, because the answers occupy the border router for only a quarter of the collection.
