# The day's changes come from a full export

## Problem

A fleet has about 500 swaps a day. The customer system exports a list of meters and not a list of changes, so the operator had to compute the difference,
and one unknown meter refused the whole file. Two inventories were also misread without a message: a `substation` cell that contradicted its neighborhood was ignored,
and feeders that each substation numbers from 01 were summed as one.

## Decisions

| Question | Choice | Why not the other |
| --- | --- | --- |
| What does an invalid row do? | Nothing. If its meter is unknown, its neighborhood also retires no meter. | Skipping the row alone retires the meter that it mistyped, and a retired meter returns only with an exception. Holding the whole fleet lets one footer row stop every swap. |
| What if the authority would refuse a neighborhood? | Its change waits in the queue, with a warning. | `roster change` fails instead, because a person is there to correct it. A daily job must not lose the other 499 swaps and the renewals. |
| When is an export implausible? | Over 1% of the fleet retires, or a neighborhood loses over 10%, and at least 5 meters. | A month of swaps is 0.6%. A fleet-wide limit alone passes an export that lacks a whole substation. |
| How is the report written? | One line of text for each problem. | A CSV file invites a spreadsheet, and the IDs are users' text. |
| Is one feeder at two substations an error? | It needs confirmation. | The manual's own example has one, and a tie line is real. Making the substation part of the feeder's key would change every stored roll-up. |

## Not done

A column such as `status` or `effective_date` is still refused by name. A swapped home still counts as missing until its change is in force.
