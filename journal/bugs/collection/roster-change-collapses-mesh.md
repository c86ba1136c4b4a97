# A roster change that meters had not fetched by the close collapsed a multi-hop mesh

**Found by** the model that tested the fixes of links. The fourth release has it too.

**How it showed.** 300 meters share one collector at 150 kbit/s, and two in each neighborhood are swapped, with effect five intervals later.

| Why the meters cannot sync | Result on real processes, five times as fast as real time |
| --- | --- |
| The meter link is down until 6 s before the next close | Both totals take 26 to 29 s, with a deadline of 24 s, and one lacks 11 of 150 live meters. Without the swap they are complete within 12 s. |
| The interval is only 1.25 deadlines | Every later total is withheld, in 3 of 3 runs. It passes without the swap, or with an interval of 3.75 deadlines. |

**Causes.** Three rules each put the syncs of a whole mesh into the collection.

1. The syncs began within one idle period, however short: 300 in 20 s, of whose 971 requests 12 got a reply.
2. The retries of a manifest request continued after the idle period, and kept the mesh collapsed until the deadline.
3. Acks under a new generation confirm no interval, so a reading soon stayed unencrypted. That made every sync urgent at the close, without any spread, although the fog's request confirms the epoch.

**Fix.** On a link without spare capacity, a sync stays within the idle periods while a request can confirm each waiting reading. Its start is spread over six round times, and so over several short periods.
It is urgent as before for a share request, for a new epoch or route in the manifest, and once a request or an ack has not confirmed the reading. What confirms an epoch has not changed.

**Cost.** With a short interval, a mesh takes several intervals to fetch a change. A meter that waits for a request sends nothing unasked, so its route is not repaired if its parent dies in that interval.

**Test.** `TestRosterChangeThatMetersHaveNotFetchedDelaysNoTotal` in `internal/verify/simtest` has both triggers, and runs until the change is in force. Each failed in 10 of 10 seeds from 100 without the fix, and in none with it.
It replaces `TestUnfetchedRosterChangeDelaysNoTotal`, which had the first three intervals of the short one. `scenarios/scale/unfetched-roster-change.yaml` is the outage on real processes.
