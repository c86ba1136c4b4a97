# The last runs after the bug fixes

These are of `fba14bf6`, on one 32-core AMD EPYC machine. The only later change to the programs is [repeated-return-dropped](bugs/sites/repeated-return-dropped.md), which the history harness and the two single audit runs have.

| Run | Result |
| --- | --- |
| The 120 scripts of the earlier testers, with [adapted.patch](adapted.patch) | All pass. |
| An upgrade from `f674837` with pending totals, after SIGTERM and after SIGKILL | Each of 28 totals is published, unchanged, and exported once. |
| 100,000 seeds of `TestSeeds` | [40 fail](bugs/tests/remaining-seeds.md). |
| The audit with seed offsets 7100, 7200 and 7300, each with 8 clusters at once on 8 cores | 34, 35 and 34 of 35 pass. `failover-burst` with `paillier` had 4 and 3 slow failovers, of up to 4.5 s, while the simulator was up to 1.2 s behind. |
| Those two runs again, each alone on 12 cores | Both pass, with 1.9 and 1.7 s. |
| `scenarios/scale/stand-in.yaml` | No violation, and [every total on time](earlier-figures.md#real-processes). The largest added latency was 11.6 s, and 51 readings of live meters had no answer at the end. |
| The history harness, seeds 97001 to 97010 | 8 have no flag. In 97003 the checker rejects the roll-up of an hour in progress, which is not `complete` although nothing is missing. 97008 is a [lead](leads.md). |
| `scenarios/scale/saturation.yaml` | [The cost of the fixes](cost-of-the-fixes.md) |

At `ee633b86`, `./scenarios` and `operationstest` passed on 2 cores each, in 17 and 11 minutes. The simulations were not run on 2 cores again.
