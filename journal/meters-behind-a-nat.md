# Meters that the fog cannot ask

## Problem

Behind a NAT the window controls almost nothing: meters send, and retry until they have a receipt. Receipts share the queue with those retries, so a full link loses them and carries the same reports again.
`congested-cell.yaml` (6,000 meters, 250 kbit/s, the leader killed at 25 s) left out 6 to 8% of the meters on real processes, and in one run every total was late, while 97% of the seeded totals passed.

## Why the seeds passed

| Difference | Effect |
| --- | --- |
| The seeded leader mostly failed late, or not by a crash | Attempts at a dead replica take airtime, and each seventh went there again. |
| The seeds had no key setup of their own | A meter kept preferring the follower that had answered its sync, so the dead leader got half of its retries. This was inferred from 30 to 40% of the delivered retries getting no reply. |
| The simulator steps the clocks just before the close | All 768 holders polled for the interval without a reading, and were told to keep polling: a quarter of the link. |

The late run was not reproduced. Its times fit a spread of half an interval, learned in a slow key setup, so the spread now ends at 71 s whatever the rate.
A wrong guess was that the real fog's batching sent receipts in bursts: a log of every datagram showed them evenly spaced.

## Retries before the deadline

Policies were compared on a throwaway model of the queue, as the time until 99.9% had arrived, with a dead leader from the start and nothing measured:

| Delay between attempts | Time | Attempts per meter |
| --- | --- | --- |
| Doubling, at most 18 s (before) | 111 s | 5.2 |
| Constant 6, 18 or 45 s | 110, 103, 147 s | 11.7, 3.8, 2.3 |
| Doubling, at most half of the time until 100 s | 91 s | 4.9 |

The backoff must grow while many meters share the link, and shrink again for the last few. The product uses 3/5 of the time until 95 s.

## What each rule gains

Four seeds of the cell's first interval, with a crash in the burst. Each row removes one rule. Small differences are noise.

| Without | Totals passing | Included | Slowest |
| --- | --- | --- | --- |
| Nothing | 48 of 48 | 100.00% | 117.8 s |
| The shrinking backoff | 46 | 99.87% | 118.4 s |
| Holders that stay away until the seal | 45 | 99.98% | 120.8 s |
| The preferred replica at each eighth attempt, not seventh | 48 | 99.98% | 118.7 s |
| Receipts paced by this interval's rate | 48 | 99.99% | 118.4 s |
| No echoes for a seal at the last moment | 48 | 100.00% | 118.4 s |
| A later last moment | 48 | 100.00% | 114.9 s |

The last four show no gain on these seeds. Real processes went from 93.9% of the live meters to 97.1% with fewer polls, to 99.3% with the later seal, the eighth attempt and the stated leader together, and to 99.8 to 99.98% in the three final runs.
Their slowest totals came at 115.0, 119.1 and 119.6 s, so there is almost no slack. One of two runs just before, with a seal up to 4 s later, missed the deadline.

## Late totals

A late total cannot tell a dead meter from one in its backoff. Each unasked answer now states the time in which the meter tries again, and the fog waits that long. Draining four hours:

| Overdue retries | None dead | 1% dead | Fault |
| --- | --- | --- | --- |
| The fog guesses three periods | 32 s | 624 s | The holders had stopped polling by then. The 32 s came from a second stream of syncs. |
| One per 30 s, and a wait of 4/3 periods after the floor | 46 to 55 s | 65 to 71 s | At the limit of the target |
| The same, and a wait of 7/4 periods after the first return | 47 to 58 s | 55 to 62 s | One seed of 8 left out a meter that lost two attempts |
| Three in a row per 75 s (kept) | 73 to 75 s | 84 to 88 s | A slower drain without dead meters |

On a congested link the groups lowered the goodput from 37-40% to 26-33%, so attempts are single there.

## What is left

- At twice the capacity every total is published and the next interval is on time, but the goodput is 37 to 40% of the best, where the target is 70%. In the model, no fixed policy that also passes the cell
  got 99.5% of the reports in before 387 s, and a spread that matched the capacity took 284 s. The target allows 332 s, of which the shares and one poll of each holder take 50.
  In the product, polls take another 100 s from the shares at the end. Answering a holder's poll with its share request is untried.
- That link (2,000 meters at 100 kbit/s) misses its very first interval, with 92% of its meters.
- `congested-cell-new-limit` also restarts every holder just before the close, and includes only 98.5%.
- 30 holders on a multi-hop mesh of 50 kbit/s behind a NAT fill it with their polls, and a backlog may never drain. No single rule helped much: of 200 such seeds 22 failed, 16 with polls that back off further, 11 without keepalives to the next replica, and 9 with five such rules. The cause was [the round time](bugs/collection/nat-polls-after-outage.md).
