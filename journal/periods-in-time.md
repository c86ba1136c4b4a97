# Periods in time, not in intervals

## Problem

`RetainedIntervals` was 672. With 5-minute intervals, meters dropped their readings, holders their answers and the center its pending totals after 56 hours, where the documents promise 7 days. Other constants had the same flaw.

## The rule

| Option | Verdict |
| --- | --- |
| `period / interval` at any length | A trial with 6-second intervals would keep 100,800 answers. At one hour, totals would expire after 7 days and not 28, so an upgrade would lose some that it publishes today. |
| That, limited to between the counts at 15 and at 5 minutes | It triples every count of the trials and simulations, whose short intervals stand for default ones. |
| The same, with the default counts only below one minute | Written first. But the simulation also compresses time with intervals of 130 s and 3 minutes, and the rule had three cases. |
| A field of the deployment file | Released meters would ignore it, and it would let the operator choose how long secrets live. |
| **The duration from 5 to 15 minutes, and else the default count** | Chosen, as `Timing.CountIntervals`. Nothing changes at any other length: 40 seeds kept their digests. |

The cost is a step at 5 minutes: 4-minute intervals are kept for 45 hours, as before.

## Each constant

| Constant | Decision |
| --- | --- |
| Retention: a meter's readings, answers, secrets and anchor coverage; a former holder's polls; the expiry; the restore's holds; outcome copies; the backfill; the shortest history retention | 7 days |
| The spread of a key setup, and with it the age from which a rotation revokes everywhere | 24 hours |
| The extra syncs that state capabilities | 2 to 24 hours. Their counter was 8 bits wide, and 288 would have overflowed it. |
| The lead of the authority's clock | 6 hours |
| A restore's import | 1 hour, because fog nodes reconnect no sooner with short intervals |
| A late total's wait on a full link, and the backlog that is fetched first | 4 hours, because the link's rate sets those times |
| The totals in a meter lookup | 24 hours |
| `MinLead`, `RouteDelayIntervals`, the contact horizon | Counts: a meter learns once per interval. |
| Probation (96), and the spacing of confirmations (16) | Counts: they bound the share of totals that a fault spoils, and the airtime per total. |
| Silent meters (4), clock samples (4), the cache of outcomes (4), a short backlog (8), saving the uptime (2) | Counts of outcomes, reports or commits |
| The dashboard's ranges | Counts, whose labels are computed |

## What had to stay right

- **Replicas of the ledger.** The expiry, the holds and the import deadline are effects of commands. Under cluster version 4 they keep the default counts.
- **Fog nodes of version 4** list 1,344 intervals in their inventory. A center that sent them older copies would send the same ones for ever, so it uses the ledger's count.
- **A restore just after the finalization** would rely on 7 days of copies, where the nodes had kept 56 hours. A fog node therefore fetches what it lacks when the cluster version rises.
- **Privacy.** A meter's secrets now live 7 days after their epoch at 5 minutes. The authority's rules had always assumed 7 days at every length, and `CountErasureIntervals` never exceeds that. A holder still evicts by count.
- **Released meters** keep 672 readings and answers. A longer wait of the center only delays an expiry that they would have caused. No datagram and no record changed, and after a rollback earlier firmware opens the larger state.
- **The gate.** An anchor must cover 7 days, or it could not verify a week's backlog. A timer with 100 ppm then uses 40% of the tolerance of 150 s, against 13% at 15 minutes.

## Measured

`TestEightDaysOfFiveMinuteIntervalsBelowTheFloor` keeps 20 meters below their floor for 8 days, with a fog failure on each. The first day expires, and 2,013 totals are published within 53 s of the return. It took 200 s on a busy machine,
so it runs only with `-dropout-meters`. The meter, the ledger and the copies have quick tests of their own.

One holder also ran 2,100 intervals of 5 minutes under `20d2da5b` and 100 more under this code, and then the reverse. Both times it reported and answered each new interval, and refused a second set for all 2,200.
It repeated 772 answers after the upgrade, and 2,016 after the rollback.

[The storage and the wear](../docs/integration.md#storage-and-flash-wear) do not simply triple. A holder's writes do, from 212,000 to 635,000 a year, but its bytes grow 5.3 times, from 158 to 836 MB: the file is replaced three times as often,
and is almost twice as large. Pages of 96 readings would undo the first factor. That would change a stored format and delay each erasure, for a sixth of the 3.4 GB that blocks cost, so it was not built.
