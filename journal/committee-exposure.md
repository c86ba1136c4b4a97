# Meters that pass through the operator's hands

## Problem

A review read homes through rosters for which the authority printed "Nothing needs a decision". It swapped the 43 public holders and decrypted the other 457 homes from their
storage. It closed a neighborhood and left one old meter running. It doubled a neighborhood with spare meters, which took 36 of 64 seats. The tool did start a new epoch once 7 holders were
gone, but the operator need not deliver it, and has recorded the old one's traffic.

## Retired holders

The count is kept for each signed committee, until 7 days after its expiry. Counting only the roster in force would let a rotation reset it. With 6% of meters swapped a year and a
roster signed 40 days ahead, ordinary swaps reach 7 holders with probability 7e-5, about four times a year in 4,800 neighborhoods.

A fixed 7 protects nothing in a committee of 9, whose threshold is 7. The rule for a thin committee would refuse every swap in one of 12. The limit is half of the holders that break privacy, and at most 7.

A closure breaks the rules for both peers and holders. It has one rule of its own, so that the log says what was allowed.

## Seats of newcomers

| Option | Verdict |
| --- | --- |
| Draw seeds until few newcomers are in | After a doubling they have 32 seats on average, with a deviation under 3. |
| Established meters first, and newcomers fill the rest | With 50 homes, 49 newcomers and 9 keys withheld, that is 23 seats, and 22 break privacy. |
| The same, with an exception above 6 | A neighborhood of 50 could not grow by a fifth without one. |
| **Skip newcomers beyond 6, and let the committee be smaller** | Meters now accept a committee of a third of the members. Anyone can still check that it follows the ranking, but only the authority knows whom it skipped. |

The two limits add up. An operator with the keys of 6 retired holders and 6 newcomers needs 10 of the other 52, which 10% of colluders give it in 3% of the draws. The threat model's 4.3e-9 holds only without those keys, and now says so.

## Peers

One exception covered both a move and the loss of peers, so a legitimate move let 100 idle meters in with it. They are two rules now. "Half of the established peers" is 3 homes in a neighborhood
of 5, so the smallest total must also have 5 of them.

## What no rule finds

A pool of idle meters looks like a neighborhood, and a home that joins it looks like a swap. A note for joins without a removal would miss it, because the pool can retire a meter too. The review names
every neighborhood that gains a meter instead, and picks its three examples at random, so that inspecting them is a sample that the operator cannot arrange.

## Scheduled changes

A removal or closure that takes effect after the erasure needs no exception. A later review used that in three ways, each without any exception: it brought a scheduled removal of
7 holders forward with a cancellation, it cancelled a closure and left out 43, and it retired holders of the previous epoch before a closure. The first two compared the proposal with the
last signed roster, which no longer had those meters. The third skipped the rule. Removals now also count from the members at the change's own interval.
