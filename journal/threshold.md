# Committee size and threshold

## Problem

A total needs `t` of `n` holders. An operator that deviates asks some holders for one set and the rest for another, and its `c`
colluders answer for both. It gets both totals, and so their difference, if `c >= 2t - n`. A simple majority (33 of 64)
therefore falls to 2 colluders. `t = floor(2n/3) + 1` makes the tolerated dark and colluding holders about equal: 21 each for 64.
`split_committee` in `internal/verify/privacytest` shows that the bound is tight: 21 colluders learn nothing, and 22 recover a reading.

## Sizes

`go test -bench . ./experiments/committee`, for 500 meters with `elgamal`. Probabilities are exact, for a random committee.
Recovery is at 8% dropout with 6 spare holders (the fog node [now asks 12](hedging.md)). Setup bytes are keys and offsets without framing, and setup CPU is the range of
three runs for the whole neighborhood.

| n / t | Too few holders, 10% dark | 15% dark | Bound reached, 10% collude | 20% collude | Recovery bytes | Setup MB | Setup CPU s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 / 11 | 2.7e-3 | 2.2e-2 | 2.7e-3 | 7.8e-2 | 1,984 | 0.58 | 0.5-0.6 |
| 32 / 22 | 8.7e-5 | 3.9e-3 | 1.4e-5 | 1.4e-2 | 3,472 | 1.15 | 1.0-1.1 |
| 48 / 33 | 2.0e-6 | 6.2e-4 | 4.1e-8 | 2.4e-3 | 4,836 | 1.70 | 1.1-1.4 |
| **64 / 43** | 4.3e-9 | 2.3e-5 | 4.3e-9 | 2.8e-3 | 6,076 | 2.25 | 1.6 |
| 96 / 65 | 1.2e-13 | 2.4e-7 | 8.9e-16 | 5.5e-5 | 8,804 | 3.27 | 2.3-2.7 |
| 128 / 86 | 1.9e-21 | 1.6e-10 | 6.9e-23 | 5.1e-6 | 11,408 | 4.24 | 2.8-3.4 |

With 4,800 neighborhoods all 10% dark, 32 holders would stall 0.4 totals per interval, 48 would stall 0.01, and 64 would stall
0.00002. 96 exceeds both budgets: 3 MB of setup, and recovery within 20% of the 38,640 bytes of reports and acks. So 64 is the
largest size in the table that fits. Against 20% collusion it is no better than 48, because rounding gives 48 the higher
threshold fraction.

None of this helps against an operator that picks its targets after the committee is public. It could have asked to swap 22
holders, which is within the 5% change limit, and taken the keys from the removed devices. The authority's tool now starts a
new epoch well before that.

## More than two sets

The operator may give every holder a different set. A linear combination of responses cancels the polynomial of meter `i` only
if, restricted to the holders that included `i`, it is a multiple of an interpolation vector. So two meters' holder sets are
equal, or differ in over half of the honest holders. Each honest holder omits under 15% of the meters (10% missing and 5%
roster changes), which is under a quarter of the honest meters if under a third collude. Plotkin's bound then gives a class of
meters that no holder omits, and any other meter would need over half of the honest holders both to include and to omit it.
This is a sketch, and the tests cover only splits into two sets.
