# Roster changes that are outstanding together

The [chain](roster-chain.md) has replaced this design, except for the shared keys and the timers.

## Problem

A proposal stated a whole membership, and the authority took a base version behind its own to mean that the later rosters were
abandoned. Of two one-row changes, the second therefore undid the first, and then failed to apply. Beside a scheduled rotation, one
swap waited 27 hours for epoch keys and then needed an exception. The shipped timer needed a signature every five days.

## Where to merge

| Option | Verdict |
| --- | --- |
| A queue at the center, so that each proposal has all outstanding rows | Not built. The first proposal may be applied after the second is planned, which is the same collision. |
| Sign several proposals in one command | Not built. It fixes one session, and not a proposal that arrives after it. |
| **The proposal also lists its joins and removals, and the authority adds them to its own schedule** | The archive is the only place that knows every signed roster. A signed file repeats the rosters that the center lacked, so files commute. |

The authority cannot learn whether a file was applied. It can learn that one never will be: the proposal states when it was planned,
and a roster that was then under three intervals away is abandoned. Its change is carried into one new epoch. Dropping it, as before, left
the registry with a retired meter that the center still enrolled, which is where the exception came from.

## The second epoch has no keys

Merging was the easy half. A neighborhood of under 40 meters needs an epoch for each swap, and a meter uploads its next key only after it
installs the last epoch. Two queued swaps have one set of keys. If the second epoch lists them, meters that installed the first refuse it, and the
neighborhood is silent.

| Option | Verdict |
| --- | --- |
| Refuse the second file if the first was applied | Safe, and another trip to the authority. |
| Larger amendments | A committee of 12 has three spare holders. |
| Meters upload several keys ahead | Any fixed number runs out, and each is a secret that waits for an epoch. |
| **An epoch may list the keys of one that had not begun** | The meter accepts a key for 45 days from the first epoch that has it, which one epoch could last anyway. Pads are bound to the epoch, and answers are recorded across epochs. |

The same rule ends the wait beside a rotation: the change replaces it and takes its keys. My first planner still demanded fresh keys for
`roster rotate`. The first run through the commands showed that this blocks an emergency rotation for a day after each renewal.

`TestRandomQueuesKeepEveryChangeAndListUsableKeys` interleaves planning, signing, applying, partial key setup and waiting, against a model of the
meter's rule. In 200 sequences of 60 steps, no roster listed a key that a meter would refuse, and no signed change was lost. The authority refused 79
proposals that the planner had passed: 70 swapped a meter that another had removed, and 9 needed a new epoch only after merging, when too few keys had been
uploaded. An earlier run found a refusal that the planner could not foresee, of a change before a replacement roster. Such a change now waits.

## One implementation of the rules

The planner calls the authority's review, on an archive derived from the center's rosters or on a copy of the real one. Rebuilding the history from all of the
center's old rosters would still miss the registry and every unapplied roster. A violation that has an exception is a warning, because the operator may have a
reason. For a rotation of 100,000 meters the check takes 6.1 s on 3 cores of a loaded machine, against 6.7 s for signing.

## The planner's queue

The planner passed those 79 because it knew nothing of a proposal until it was applied.

| Option | Verdict |
| --- | --- |
| The authority accepts the second swap of a meter as a join | Not built. It commutes, but a mistyped row would enroll both meters without a word. |
| Every change must have the keys for a new epoch | Not built. It needs no state, and blocks the retirement of one meter wherever 11% are dark. |
| The archive keeps uploaded keys for later proposals | Not built. About 100 bytes for each meter, and it mends only the 9. |
| The center stores the outstanding proposals | Not built. It would serve several operator machines, for a new ledger command and format. |
| **The planner stores them, and replays the authority's review with the new one first and last** | No rule is written twice. Two orders cover every pair. If a replay starts an epoch, each proposal must have the keys for it. |

With retirements added to the model, and any refusal by the authority a failure, the first version still failed 86 of 1,000 sequences. Most were faults of the
merge, and the first has the message of a second swap:

- A swap that preceded a replacement roster found no members in the archive, and was refused.
- Two swaps of one meter were both signed if the second took effect earlier, and refused if it was postponed.
- A proposal that arrived after later ones abandoned rosters that the center had applied. The history now keeps the newest known version of the center.

Now the authority refuses no proposal in the first 200 sequences, and 2 in 1,000. In those, a signed file missed its time after the queue had taken its change for
applied, and under 90% of the keys were uploaded. Two more needed the exception `stale-key`, 30 days after an epoch was signed. Planning again mends each. The exact remedy
would be a signed file that names every proposal in it. The price is caution: in the 1,000 sequences the planner refused 420 proposals because they might need keys together,
in a model whose meters often lag by days.

## Timers

[routine-rotation](routine-rotation.md) chose a horizon of 7 days because the authority "signs daily anyway". A horizon of 31 days is not enough for monthly
signing with an absence: a neighborhood whose phase falls two days after the signing has 47 days. The next epoch therefore starts at least 10 days ahead where the
current one lasts that long, and the horizon is 40. Rosters then last 55 days from each signing. A test signs 13 times, with two gaps of 52 days, and finds no interval without a roster.

Sending every neighborhood that cannot reach its phase to the earliest time would put the fleet on one day. Spreading them by their phase's fraction does not help either, because those that miss
their phase have nearly the same one: 8 of 60 rotated on one day. Folding the phase into the remaining range gave 4, and a first epoch of up to 40 days gives 3.

The price is that a meter holds up to three epochs instead of two, and that a committee is public 40 days before its first reading. `status` looked for a thin committee only in the latest
roster, which is now always a scheduled one, so it looks at the one in force in a week.
