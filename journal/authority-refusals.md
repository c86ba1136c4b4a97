# What the authority refuses

## Problem

A review read homes without touching the masking, through rosters that the authority's tool signed with no warning: one home
among nine invented keys, or among nine genuine idle meters; the same nine keys in five live rosters; a committee redrawn until
the operator held 22 seats; and a truthful replacement of 99 of 100 meters, eleven at a time, whose first roster stayed valid.
Warnings would not have helped, because the review of the fleet printed 190 MB.

## Established peers

| Definition | Verdict |
| --- | --- |
| The members of the last roster | The old warning. Nine steps of 11% pass it. |
| The members of the first roster, for ever | Ordinary swaps (6% a year) trip it in every neighborhood at about the same time, and a reviewer who grants 4,800 exceptions reads none. |
| Meters enrolled for at least some months | A young neighborhood has none. |
| A list of peers for each home | 1.2 billion entries. |
| **Every membership of the last 365 days** | One number for each meter (the version that added it), and one size for each membership. The common members are those whose version is not higher. |

Counting across neighborhoods would need each moved home to carry its memberships along, or an operator could halve a
neighborhood into a new number again and again. But a moved home almost always violates the rule anyway: one of a split's
halves loses most of its peers, and one side of a merger is a minority. So every move needs an exception, and no history moves.

The rule delays an operator and does not stop it. I first reckoned with four yearly steps, each halving a home's share of real
peers. Two suffice: add as many idle meters as there are peers, and a year later remove the peers. That takes a neighborhood's worth
of genuine meters and ruins its totals, but no rule on rosters can tell where a meter is installed.

## Live rosters

The old tool believed a proposal's claim that a roster was never applied, so that an abandoned roster did not reserve its
meters for ever. The claim is gone, and such a roster now expires within 45 days.

"A move ends the old entry", taken literally, permits the review's attack, in which each reuse of the nine keys is a move on
paper. Forbidding a key in any superseded roster forbids all moves. The tool allows one move, and refuses the next until the first
neighborhood's rosters have expired.

## Two rules that the design lacked

- **Stale epoch keys.** The operator chooses which signed keys to submit, so an extracted epoch key could serve for ever.
  Requiring a key for an epoch above the last *signed* one deadlocks when a signed file is never applied, because the meters
  never make another. The operator's claim is therefore believed, for 30 days.
- **Shrinking.** A minimum for new neighborhoods only would allow 50, 26, 14 and 8 meters in successive years.

One refusal would also have held up the rotation of the other 4,799 neighborhoods, hence `--omit`. For the same reason an
invalid epoch key counts as none, and is no error.

## Cost

2.4 million meters in 4,800 neighborhoods; one run of `BenchmarkFleet` on 4 pinned cores of a shared machine at a load average of 30.

| Step | Time | CPU time | Output |
| --- | --- | --- | --- |
| `register` | 94 s | 315 s | |
| `sign`, first rosters | 51 s | 170 s | 544 B |
| `sign`, rotation of every neighborhood | 112 s | 410 s | 316 B |

A rotation costs 171 µs a meter, which pays for one signature and two subgroup checks. The old tool took 7 s and checked none of them.
It also built every roster twice, first with a seed of zeros, so that no seed existed before the decision. Building now includes a
subgroup check, so it happens once, and the seed stays in memory until the draw is archived. The identity's subgroup check repeats one
that an earlier roster has passed; skipping it was not needed for the target of 5 minutes.

The archive grew from 127 MB to 404 MB, and is still one file, so the registry, the rosters and the log of exceptions change
atomically. The proposal has 362 MB.
