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

## Two layouts

### The problem

A neighborhood with [subtotals](subtotals.md) has two or three labels. A holder answers with one value per label if every label meets its own floor (the *split* layout).
Otherwise it answers with one value for the whole set (the *merged* layout), so that a storm on one phase does not cost the total.

The argument above does not cover that. The split responses of some holders give every share of the other labels. The operator subtracts those from a merged response,
and is left with a share for one label whose set has met only the neighborhood's floor. That set may lack 50 of a label's 125 meters, and two thirds of its honest ones, where the argument needs under a quarter.
With threshold 43, 21 colluding holders and 74 colluding meters of 500, this yields one home's exact reading (attack A7).

The first design therefore required a quarter of the meters in each label, assumed 10% colluders, and claimed that no sum of fewer than 18 honest homes remains.
**That claim could not be proved at threshold 43.** It holds for strategies that divide a label into two classes of meters. With three classes, one of which is the victim,
there are assignments of sets that satisfy every condition on the numbers of holders. Whether one of them works then depends on whether an overdetermined
linear system in the holders' coordinates happens to have a solution. An exhaustive search of the committees of 10 and 13 (2.8 million pairs of classes, one solution of each) found none, so the claim may well be true.
But 64 holders allow over 2^100 strategies, and their coordinates are the consecutive integers, which are far from generic.

### The rule

1. The committee has 64 holders, and **the threshold is 47**. In general it is the least `t` with `5(t - c) > 3(N - c)` for `N` holders of which `c = 21` collude.
2. In each roster version with `s` slots, each label has at least `max(100, ceil(s / 4))` *established* members: initial members of the epoch that no amendment has removed, and that are no newcomers.
3. A slot's label never changes within an epoch.
4. A holder answers for one set per interval, in one layout, ever. The set meets the neighborhood's floor. The layout is split if each label has at least `max(90, n - floor(n / 10))` of its `n` enrolled meters in it.

**Theorem.** Let at most 21 holders collude, and at most a tenth of the slots of each roster version. Whatever sets and roster versions the operator gives to the holders, the honest meters of each label fall into
at most two disclosed classes and one hidden class. The operator's view depends on the readings only through the sums of the disclosed classes, and each of those has at least 20 honest homes.

### Proof

**Model.** Fix an interval and an epoch. Each honest meter `i` has an independent, uniform polynomial `f_i` of degree below `t`, and reports `x_i + f_i(0)`. That is the scheme once pads are replaced by random values,
under the assumptions on the primitives. Both schemes share over a prime field: `elgamal` modulo the group's order, and `paillier` modulo `2^127 - 1`, which is independent of the center's modulus.
Other intervals and epochs have independent polynomials, and a meter reports once per interval. The offsets are independent of `f_i`, except at the colluders' coordinates.
The operator knows the colluding meters' polynomials, and every `f_i` at the `c` colluding holders, so we subtract both. Each of the `h = N - c` honest holders `j` then gives sums of `f_i(j)` over its set, either one sum or one per label.
We give the operator more than that: **every holder answers per label, even if a label is below its floor.** A merged response is the sum of those values, so this covers every mix of layouts.
It also makes the labels independent, so consider one label. The operator may choose each set after seeing earlier responses. That changes nothing: the probability of a transcript is that of its responses under its sets, taken as fixed. The classes below may then depend on the transcript.

**Step 1: only linear relations matter.** The view is a linear function of the readings and of uniform coefficients. Its distribution therefore depends only on the combinations of the view in which all coefficients cancel.
Such a combination has a weight `λ_j` for each honest holder. Let `u_i` be the 0/1 vector of the holders that include meter `i`, and let `w_i = λ·u_i`, entry by entry. The coefficients of `f_i` cancel, with the help of its report,
exactly if `w_i` is orthogonal to every polynomial of degree below `t` that is zero at 0 and at the colluders. Those polynomials form a Reed-Solomon code of dimension `t - c - 1`.
Its dual `C` has length `h` and minimum distance `d = t - c`, so **each `w_i` is in `C`, and every nonzero vector of `C` has at least `d` nonzero entries.** The coefficient of `x_i` in the combination is one fixed linear function of `w_i`.

**Step 2: classes.** The valid `λ` form a vector space. Put two meters in one class if their `w_i` are equal for every valid `λ`, and call the class with `w_i = 0` hidden. Every combination is then a combination of the other classes' sums.
The field has far more elements than there are pairs of meters, so a single valid `λ` separates all classes from each other and from zero. Fix it, and drop the holders with `λ_j = 0`.
A class is now a distinct nonzero 0/1 vector `u`. Because `C` is linear, every nonzero linear combination of those vectors has at least `d` nonzero entries. Here `d >= 26` and `5d > 3h`, which also gives `2d > h`.

**Step 3: no class is nested in another, and no two are disjoint.** Two disjoint classes would need `2d` holders. So would nested ones, because the inner one and the difference are disjoint.

**Step 4: there are at most two.** Suppose that `a`, `b` and `e` are three classes. Count the nonzero entries of nine vectors, the first six twice:
`a`, `b`, `e`; `a - b`, `a - e`, `b - e`; and `a + b - e`, `a + e - b`, `b + e - a`. None is zero: `a + b = e` would make `a` and `b` disjoint. So the count is at least `15d`. Now count by holder:

| The holder includes | First three | Second three | Last three | Count |
| --- | --- | --- | --- | --- |
| One of the classes | 1 | 2 | 3 | 2 + 4 + 3 = 9 |
| Two | 2 | 2 | 1 | 4 + 4 + 1 = 9 |
| All three | 3 | 0 | 3 | 6 + 0 + 3 = 9 |

So `15d <= 9h`, which contradicts `5d > 3h`. With 21 colluders that is 390 against 387, and each colluder less widens the gap.

**Step 5: both are large.** By step 3, each disclosed class has a holder that includes it and not the other one. No holder that remains includes a meter of the hidden class. So that holder's honest meters of this label are exactly that class.
In its roster version the label's established members are enrolled for the whole epoch. Its set lacks at most `floor(s / 10)` enrolled meters, and at most `floor(s / 10)` collude.
The class therefore has at least `max(100, ceil(s / 4)) - 2 floor(s / 10)` meters. That is least for `s = 400`, where it is 20. For three equal labels of 500 meters it is 66. ∎

A model that did not write this proof has checked each step. Holders enforce rules 1, 3 and 4 themselves. Rule 2 is the authority's, and the center checks it too, apart from the newcomers.

### What the theorem does not give

- A deviating operator may get two sums for one label, or a sum that lacks over 10% of a label. The proof bounds their size only. The known attack, with two classes, needs `2t - N - 1 = 29` colluding holders at threshold 47.
  `mixed_layouts` in `internal/verify/privacytest` runs it on real meters: it succeeds with 21 holders at threshold 43 and with 29 at 47, and fails with 21 at 47.
  Excluding it by counting needs `3d > 2h`, which is threshold 50.
- A sum of 20 honest homes hides nothing if 19 of them are known to be zero (attack A6).
- It uses the floor of rule 4 for the neighborhood only. The floor of each label is what makes an honestly released subtotal a sum of at least 90.
- Diagnosis is outside the model. It masks a different input, for any set, and has [its own argument](../docs/diagnosis.md#rules-that-protect-the-household).

### Options

The share of storms in which fewer than `t + 1` holders are alive, for 500 meters. Such a total is late, and is published when a holder returns.

| Threshold | Proved against | 8% dark | 10% dark | 8% dark, 5 holders retired | 10% dark, 5 retired |
| --- | --- | --- | --- | --- | --- |
| 43 | 11 colluding holders | 1.6e-10 | 3.2e-8 | 1.4e-6 | 4.5e-5 |
| **47** | 21 | 7.8e-7 | 3.2e-5 | 9.9e-4 | 8.2e-3 |
| 50 | 21, with one class per label | 1.3e-4 | 1.9e-3 | 3.4e-2 | 1.2e-1 |

| Other option | Why not |
| --- | --- |
| Keep 43, and assume at most 11 colluding holders | The authority's own limits allow the operator 12 keys. |
| Blind a merged response with a sharing of zero, `j·F(j)` under a second base point | It proves that only one layout is of any use, and keeps threshold 43. But `paillier` would need 21 more offsets in every report. |
| Holders certify the merged layout to each other before they answer | It adds a round trip, in the storms in which the total is most urgent. |
| A weaker floor for each label in the merged layout too | A fault on one phase would lose the total, which is published today. |
| Labels of over half of the meters, so that the earlier argument applies | There can be only one. |

My first guess was that Plotkin's bound would carry over once the split holders' tighter floor was counted. It does not: 22 merged holders and 21 split ones satisfy every pairwise distance with a victim in a class of its own.
The sums `a + b - e` in step 4 are what the pairwise argument lacks. They lower the required `d / h` from 2/3 to 3/5, and so the threshold from 50 to 47.
