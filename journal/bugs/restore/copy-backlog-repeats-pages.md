# A backlog of outcome copies crossed the backhaul once for each exchange

**Found by** the model that tested restores, from the code. It was reproduced only in a model of the link.

**Cause.** Every exchange carried the cursor of the [outcome copies](../../../docs/architecture.md#storage). A node that returned from a long partition therefore got the same page of 64 KB in each concurrent response, and its freezes and polls waited behind all of them.

**Fix.** While the center has more pages, only the background transfer sends the cursor, also between the batches that it returns after a restore. With 30 pages of 4 s (128 kbit/s) and six senders, an exchange took 27 s for 14 minutes, and the center sent 209 pages. It now takes 3 s for under 3 minutes, with at most 36 pages. The first exchanges after the partition still carry one page each, so the first two of each sender take up to 24 s.

**Cost.** None measured.

**Test.** `TestBacklogOfCopiesCrossesASlowBackhaulOnce` fails without the fix.
