# A roster change that meters have not fetched by the close collapses a multi-hop mesh

**Found by** the model that tested the fixes of links. It is open, and the fourth release has it too.

**How it shows.** 300 meters share one collector at 150 kbit/s, and two in each neighborhood are swapped, with effect five intervals later.

| Why the meters cannot sync | Result on real processes, five times as fast as real time |
| --- | --- |
| The meter link is down until 6 s before the next close | Both totals take 26 to 29 s, with a deadline of 24 s, and one lacks 11 of 150 live meters. Without the swap they are complete within 12 s. |
| The interval is only 1.25 deadlines | Every later total is withheld, in 3 of 3 runs. It passes without the swap, or with an interval of 3.75 deadlines. |

**Probable cause**, from reading the code. With another generation, `observeGeneration` in `meter/sync.go` confirms no interval, although the change takes effect much later.
The next reading stays unencrypted, so every sync becomes urgent at the close, and `expireOrArmSetupTimer` clears its timer without any spread. In one run, 46 of 52 s of airtime were setup.

**Fix.** None was attempted.

**Tests.** `TestUnfetchedRosterChangeDelaysNoTotal` in `internal/verify/simtest` is an expected failure with the short interval. The outage did not show the bug there,
so its case is `fogsum sim run scenarios/scale/unfetched-roster-change.yaml`.
