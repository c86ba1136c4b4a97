# Supply outages

## Problem

A home without supply has no reading, by a privacy rule. The README and `explain` said of every total below its floor that it is published once the meters return, and advised repairing meters that were already back.
A study saw that on a real cluster, where 2 of 12 homes lost supply for three intervals. No simulator could show it: their storms are radio failures, whose meters keep their readings.

## Options

| Design | Result |
| --- | --- |
| The meter declares that it has no reading, and the total becomes final as `no_supply` | A fog node has the link keys, so it could make any dropout final. A blackout gives all its meters one clock error: in the study's abstract model that destroyed 5,042 publishable totals in 1,000 histories, and 151 with every safeguard. A new signed reason also fails in released clients. |
| Take such meters out of the enrolled count | That lowers the privacy floor on a fog node's word. |
| **An advisory statement, which only counts read** | No total is destroyed, by construction. It recovers none either. |

The figures are the study's, and I did not measure them again.

## Decisions

**Its own datagram.** The study attaches the statement to the next report, as an `answer`, until any ack. I kept its content and changed its transport, for two reasons that I did not measure.
A relayed report has no room for a field, so after a blackout every meter of a mesh would bypass its relays in the same interval, and a border router carries far fewer meters that way.
And a report can reach the fog by a request, so an ack of the report would not show that the statement had arrived. The statement therefore goes alone, in the idle period, and has its own ack.
It costs one datagram and one ack per meter and outage. The study's flag 0x40 had become `fetched`, so it is 0x80, the last one.

**The meter stores an outage, and computes the range when it sends.** A reading that arrives late then shortens the range, and a held one is never covered.

**The fog stores one byte per total and slot,** in the tables that reports use. Replication, the merge and the deletion at settlement needed no new code. A week without supply is 672 records per meter, a third of the size of its reports.

**The center unites the statements of all counts.** A meter never repeats an acknowledged statement, so a leader without its disks would otherwise erase the hint.

**`Group.SupplyOutages` is an index.** The finding must last for the 7 days of the totals, and a status cannot read 672 counts of each neighborhood.

**Only counts are shown.** The list of missing meters already says which homes are dark, under its scope and in the audit log. A second list would add whose absence was a power cut.

## What failed

`TestSupplySeeds` requires each outage in its totals' counts within four intervals of the last fault. The first version failed 15 of 400 seeds, for three causes, and the present one none.

| Wrong guess | What happened | Change |
| --- | --- | --- |
| Send only once the center has stored the capabilities | That confirmation can take 8 intervals if the first sync misses it, and the statement waited as long. | Send at once. An earlier fog node only drops it, and the attempts then thin out. |
| One stored outage per gap is enough | A reading that the metrology delivered after the restart split the gap, and the second part was never stated. | Keep each outage, and merge only adjacent intervals. |
| Draw a new time in each idle period, as syncs do | Where the idle period is shorter than the spread, the wait is geometric: 6 of 400 seeds, all on relays. | Draw once, and count only idle time. |

## Measured

All 2,000 meters of a relayed mesh of 150 kbit/s lose supply for 5 minutes, over one close (`TestScenarioFile`, one seed, production timing). Both totals read `supply_outage` at the end of the run,
and the three later ones have every meter, the slowest 44 s after its close.

### The statements collapsed a relayed mesh

An independent model repeated that with a control: the same build, in which no meter sends a statement. Every home of a relayed mesh of 150 kbit/s loses supply for 250 s, over one close.
The figure is the slowest of the three later intervals' totals, on one seed each.

| Mesh and interval | No statements | Spread over half an idle period | Spread over 4 ticks per member |
| --- | --- | --- | --- |
| 2,000 relays, 5 minutes | 45 s | 57 s, and only 2 of 8 hints | 41 s, and all 8 hints |
| 4,000 relays, 15 minutes | 88 s | 116 s, and 8 totals withheld first | 81 s, and all 16 hints |
| 400 meters without relays, 5 minutes | 64 s | 64 s | Not affected |

The mesh carried about 6 routed statements per second. Offered 12 to 25, it stored 0.3 per second, and stayed collapsed into the next collection. The idle period alone protects nothing.
A relay does not know the size of its mesh, and its round time is that of bundles, so the spread assumes 8 neighborhoods. A mesh of many small neighborhoods is not covered, and was not measured.

With 4,000 relays and 5 minutes the mesh does not recover from the blackout in three intervals, with or without statements. That is not traced.

The own datagram reveals no more than the study's field: the range ends at a reading whose interval the fog knows, its time is random, and its size is fixed. Relays can read the range, as they could have read the study's `answer`.

## Not done

- A restore of the center holds the provisional totals, and a held row has no hint.
- The dashboard shows the hint in a total's details, but its list of provisional totals has one remedy for all.
- The P1 failure counts are not stored, so a meter without a failure log shows no outage that has stopped the process too.
