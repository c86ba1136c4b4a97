# Subtotals by phase or tariff class

## Problem

Feeder load balancing needs the load of each phase, and a revenue forecast that of each tariff. On real homes, the worst phase peaks 8% above a third of the total, so one net number hides what the planner wants to see.

## Options

| Design | Result |
| --- | --- |
| A report has one value for each phase | The operator labels every home but the victim three-phase. They count for the floor of the victim's phase, and send zero to it. That gives the exact reading, with labels alone. Reports also triple. |
| Each label is a neighborhood of its own | No protocol change, but 8% dark would withhold one of three phases in 40% of the storms, and with it the feeder's total. Three committees also triple the share requests. |
| **One label per meter, one included set, and holders that fall back to the total** | Reports, pads and offsets stay. `Respond`, `Unmask` and `Decrypt` run once per label. The price is that holders answer in two layouts, which needed [a new proof and threshold 47](threshold.md#two-layouts). |

## Decisions

**The holders choose the layout, and the fog follows them.** The request cannot name it, or the operator could choose. The frozen aggregate always has one part per label, and the fog node combines the parts if most responses have one value.
The center takes either. My first version had the fog compute the layout from its own roster, and treat any other as malformed. After a restore that loses an amendment, holders can have a later version than the center.
A label at its floor would then have lost the total, and not only the subtotals.

**A second signature.** The total's signature and stored bytes stay, so the released client verifies a row with subtotals. The cost is that whoever copies a row can strip them.
The label names are in the outcome and not only in the roster, so that an archived outcome verifies without one. That adds 122 bytes to a stored outcome with three phases.

**Labels are beside the members, not in them.** A string in each member would have cost every center 16 bytes per meter, with or without subtotals. A roster has one byte per slot, and none without labels.
They are not in the Merkle tree either, because only holders need them.

**The rule `groups` refuses nothing.** As a refusal it would have blocked a whole monthly proposal for one label with too many newcomers, which the planner cannot see without the authority's archive, and again every month.
The authority signs that neighborhood without labels instead, and says so.

**Firmware.** Every meter parses the header, so one with earlier firmware is in no total of a labelled neighborhood. It states no capabilities, and so looked like a meter that has never been in contact.

| Rule for a meter that has stated nothing | Problem |
| --- | --- |
| It blocks subtotals | One meter that was dead on delivery ends them for 499 others, and each swap would too. |
| It is ignored | A live meter stays out of the totals for good. |
| **It blocks them once it has been heard** | None found. Without labels, its uploaded key shows that. With labels, the fog records `base` for its sync request. |

A new deployment has heard no meter, so there `--subtotals` is the operator's statement. A new version of the enrollment record could have carried it, but an inventory may hold bare keys.

**Phases are A, B and C.** Keeping each utility's own names would have split a feeder's roll-up into `L1` and `A`. `B` is the second phase in A/B/C and the third in red/yellow/blue, and `3` is a conductor or a count, so the file as a whole decides.
My first rule for counts was "many 1s and 3s, and no 2", and a test file with `L1`, `l2` and `Phase 3` met it. Three-phase homes are dealt to the phases in turn. Putting each into the smallest would have hidden the imbalance that is to be measured.

## Cost

The figures are in [earlier-figures.md](earlier-figures.md#subtotals). The first measurement showed no cost at all, to the last digit: the radio cases copy a cluster from a template, which dropped the labels. Two diagnosis cases had passed for the same reason.

A labelled recovery needs 48 responses of up to 96 bytes, in place of 44 of 32. I tried reserving a quarter more time for it before the last seal time. Totals passing, in a storm with a leader failure:

| Case | Without subtotals | With them | With the larger reserve |
| --- | --- | --- | --- |
| `channel`, 2,000 meters, 100 seeds | 391 of 400 | 388 | 390 |
| `multihop-150`, 500 meters, 150 seeds | 134 of 150 | 135 | 132 |
| `relays-150`, 2,000 meters, 30 seeds | 114 of 120 | 119 | 115 |

The differences are noise, so the reserve stays as it is.

With 400 seeds and the later collection, `channel` passes 1,576 of 1,600 without subtotals and 1,560 with them. Below 56 reporting holders (52 without labels), the leader also asks the dark ones, which happens in about 7% of the storms.
I lowered that bound to 52, to keep those requests out of the window. It passed 1,550, so the bound stays too.

## Not done

- A neighborhood with more than three tariff classes could fold the small ones into one label. The utility can do that in its export.
- A relabelled home starts an epoch at once. It could wait for the next renewal, and save a committee draw.
