# An idle leader gave the receipt for a repeated report up to 30 s late

**Found by** the model that fixed [the capped backlog](../collection/capped-backlog-behind-nat.md), in a trace. A meter behind a NAT sent an overdue report three times, and had its three receipts after 14 s.

**Cause.** A receipt waits until the followers confirm the next batch. The report was already stored, so that batch had no records and caused no envelope. An idle leader's heartbeats are 30 s apart, which can outlast a NAT's binding.

**Fix.** While a receipt waits, an idle leader sends an envelope with each flush.

**Cost.** One envelope to each follower, and its answer, for each such flush.

**Test.** `TestIdleLeaderGivesAPromptReceiptForARepeatedReport` in `internal/fog/node`, which fails without the fix.
