# Reactive energy

## Problem

A power-flow tool needs active and reactive power, and a feeder's ampacity is in VA. One net Wh per neighborhood gives neither.

## Options

| Design | Result |
| --- | --- |
| Each meter may join a reactive sum | The operator enrolls the victim and four idle homes in it. Labels alone then give one home's reactive energy. |
| A meter without the value sends zero | The same attack, with meters that do not measure it. The privacy test `reactive_energy_among_zeros` reads the victim exactly once that rule is removed. |
| A second stream, once an hour | It would cost a quarter of the airtime. But two live rosters can cover one hour with both periods, and their difference is one home's value. |
| Sums per quadrant, or of received and delivered energy | They are sparse. With 50 solar homes, 2.5% of the intervals have exactly one exporter. |
| Both values in one point | The logarithm needs a search in two dimensions, whose range one meter can exhaust without failing its range proof. |
| **One flag per epoch, a second point under its own base, one included set** | Key setup, offsets, threshold and the holders' rules stay. A report grows from 57 to 89 bytes. |

The figures of the rejected designs are from a design study before this work, and I did not measure them again.

## Decisions

**A variadic `Encrypt` that checks its count.** The scheme itself refuses a reading with too few or too many values, so no caller can send half a report. `Respond`, `Unmask` and `Decrypt` stay functions of one point,
and package `parts` treats reactive energy as one more part, over the union. That is all that subtotals and reactive energy know of each other.

**One diagnosis for both quantities.** A pass per quantity would double the rounds, and a verdict would need two results. Concatenated responses would be 2,048 bytes for 32 groups, which no datagram holds.
Instead the meter sends two proofs, and the holders answer at a random combination of the two bases. Their responses and the pad digests keep their sizes, and the fog's procedure changed in four lines.
A plain sum would not do: a meter that adds 2^40 to one point and subtracts it from the other would pass. That case is in `TestDiagnosisCoversBothQuantities`.

**The capability is configured, not inferred.** I first meant to state it whenever the recent readings had varh.

| Rule | Problem |
| --- | --- |
| State it after the first reading with varh | A swapped-in meter denies it for up to 2.5 hours, and a proposal in that time ends reactive energy for 499 others. |
| State it until a reading lacks varh | Every meter of a fleet without reactive energy changes its statement once, which is a sync and a log entry each. |
| **`Config.MeasuresReactive`, and `--reactive`** | The installer has to say so. A forgotten flag is named by the planner and by `explain`. |

**A reading without varh is stored, and dropped later.** `Record` cannot refuse it, because the epoch of its interval may not be known yet.

**P1 has a second sampler.** Adding the reactive registers to the one checker was less code, but a stuck reactive register would then have cost the active readings, also in a neighborhood that never asked for reactive energy.
The second sampler has its own stored state, and its value is used only if it spans the same two telegrams.

**A backfill has reactive energy only if the expired roster and the new epoch both do.** Otherwise the readings of the gap could all lack it.

**The setting is stated like the scheme, and not as a difference.** It waits in the queue until a later epoch has it. When the planner ends it, it also sets `rotate`, so the existing check for fresh epoch keys applies.

**A roll-up keeps the active energy of the totals that have reactive energy.** With all active energy, a feeder of which one neighborhood in ten has it would show a power factor near 1.

## Cost

The table is in [earlier-figures.md](earlier-figures.md#reactive-energy). Where the time goes, in the calm first interval of `relays-150`, without and with reactive energy:

| Meters | Last report, median (s) | Shares, median (s) | Answers at the border router, count | Their airtime (s) | Handoffs' airtime in the whole mesh (s) |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 34.0, 35.8 | 2.9, 3.4 | 290, 313 | 6.7, 8.9 | 68, 73 |
| 2,000 | 39.4, 52.0 | 4.7, 5.7 | 390, 528 | 10.9, 16.6 | 158, 193 |
| 3,000 | 50.4, 79.6 | 6.5, 7.9 | 574, 807 | 16.4, 25.3 | 287, 371 |

At 1,000 meters the readings' own arrival over 30 s hides the cost. At 3,000 the last report comes 58% later and the answers take 54% more airtime, so collection is bound by bytes, and recovery adds under 2 s.
2,000 meters with reactive energy take as long as 3,000 without (65 s), which gives the factor of 1.5; I rounded it up because 4,000 without take 84 s, and 3,000 with it 104 s.
A point cannot be compressed, so only a faster collection moves this.

One seed of `relays-50` with 500 meters (950035) was unpublished after 300 s. Its timeline shows no stall: the relay tree had broken down, and the leader was fetching single reports at 4 a second. Without reactive energy, 3 of the 40 seeds are late too.

## Not done

- The simulators draw varh at random, because none of the household data sets has reactive energy. So nothing here measures how well real reactive loads hide one another.
- The planner does not warn when a mesh is too full for the second point.
- The dashboard does not draw the power factor.
