# An independent check of reactive energy

I did not write [reactive energy](../docs/reactive.md). I used it from its manual on real processes, with 6-second intervals, and read its privacy argument and its diagnosis.
Each meter's Wh and varh were a known function of the interval, and I compared every published row with the sum over its included list. No row was wrong.

## What I ran

| Run | Result |
| --- | --- |
| 20 meters: P1 telegrams with registers 3.8 and 4.8 or with four quadrants, lines, and files with `kvarh` and decimal commas or with two directions. `roster rotate --reactive` on the running cluster. | 26 published rows were exact, 18 of them with reactive energy. |
| A reactive register that reads zero, spikes at the close or falls; an empty varh; a fog node killed meanwhile | Each meter was missing until its register had recovered, and the totals were exact. |
| Registers absent, and a varh that is no number or out of range, before reactive energy began | Find 1 |
| A restore from an archive that ended before the reactive epoch began | The 13 published rows came back unchanged, and later ones were exact. |
| Segments of 24 s, and a restart of the center; a roll-up; `verify` of CSV, JSON Lines and Parquet | `published_varh` (-12,427) and the power factor equal those computed from the rows. All three exports verify. |
| 40 meters from `init --reactive`. One is swapped for the previous release by an amendment, and one restarts without the flag. Then `roster rotate`. | `explain` and the planner name both. Find 2 |
| `fogsum sim run`, 240 meters with two labels: wrong holders, 9% dark with a fog disk lost, a loss of supply, a corrupt report | No violation |

## Finds

**1. A varh out of range cost the active energy of a line or row,** also in a neighborhood without reactive energy, where the manual says that it costs nothing. Only the P1 source dropped the one value.
All three sources now share that rule. A varh that is no number still refuses its line: `1,412.5` in place of one number shifts the fields, and would give a wrong Wh.

**2. A meter of the previous release stayed out of every total after reactive energy had ended.** It syncs the manifest's epochs in order, and stopped at the past one of format 4. The center serves that epoch until the one after the next, which by default is a month.
So the manual's remedy did not work, and subtotals had the same fault. The fog now omits such an epoch from the manifest of firmware that cannot parse it, once an epoch of another format follows.

**Not changed.** `status` and `meter show` call a meter without reactive energy silent, and advise a repair. Only `explain` and the planner name the cause, and the manual now says so.

## The privacy argument

I found no gap against the four rules of the design review. This is a reading, and no proof.

| Rule | Where it holds |
| --- | --- |
| One flag per epoch, for all meters, and a second point under its own base | The flag is in the signed header. `getIntervalPoint` hashes another label and the quantity. |
| Both points or no report, and never a zero | `Energy.ListValues` omits a missing varh, and `Encrypt` checks the count. The dropped reading has used its interval, so no report with the active energy alone can follow under another roster. |
| One included set, one more value, no other period | The holder's one stored answer has both values. |
| The diagnostic input has the quantity | `DiagnosticInput.Encode`. The two inputs differ in length, so neither is the other's. |

The threat model's limit stands: a register that exists and does not count is a zero that no meter can detect.

## The combined diagnosis

With errors `e`, `e'` in the reports and `d`, `d'` in the diagnostics, a test passes if `d + c*e + r*(d' + c*e') = 0`. The meter fixes all four before it learns the nonce, from which `c` and `r` are hashed under different labels.
That polynomial has degree 2, so a faulty report passes about one test in 2^30. Both range proofs are verified before they are combined. What holders unmask is `z + r*z'`, which the meter has already sent,
and each nonce has its own `D` and `D'`, so a response is of no use for another test or for a real total.

## The three adjusted tests

| Test | Verdict |
| --- | --- |
| `labels_test.go`: the unknown option flag is 2 | As strict. Flag 1 is now valid. |
| `history_test.go` compares whole `Energy` values | Stricter. One erased and one kept interval have varh. |
| `corruptValue` damages the last point | As strict for the earlier cases, whose values have one point or were already damaged at the last. With reactive energy it never damages the active point. `TestDiagnosisCoversBothQuantities` and the scenarios' `corrupt_reports` do. |
