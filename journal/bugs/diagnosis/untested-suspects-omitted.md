# Healthy suspects were left out when their tests outlasted the seal

**Found by** the model that measured diagnosis (K5). After one corrupt report, six meters that had been dark missed the next total.

**Cause.** The meters that are missing from a failed total become suspects, because they may have the same fault. At the last seal time, every suspect without a verdict was left out,
even if the diagnosis had found one faulty meter among all others.

**Fix.** While at most one meter is quarantined or on probation, only suspects with evidence against them are left out: a probation, an ignored pass, or an unproven report in a failed total.
The seal still waits for the others' tests until the last moment. An attacker gains nothing: a meter could always pass one test, and then spoil one total.

**Cost.** If there is exactly one known faulty meter, a second was dark, and its test outlasts the seal, that one costs a total too.

**It remained**, until the third attempt below, after two or more faulty meters. With ten among 500, and 25 dark, one of the 25 is faulty 40% of the time. Without a verdict no choice is right:

| Choice | Result |
| --- | --- |
| Include them | A faulty one spoils the total for good, because holders answer for one set. |
| Wait | The total misses its deadline. It meets its floor, so it cannot read `withheld`. |
| **Leave them out** | The total is exact for its list, and on time. |

[Faster tests](suspects-delay-second-total.md) did not end it on a full link: 7 of 16 second totals had 462 to 464 meters, where about 465 are healthy.

**Test.** In `internal/verify/simtest`, `TestSuspectWithASlowTestJoinsItsTotal` has 93 of 99 meters without the fix. `TestSuspectWithASlowTestJoinsItsTotalAfterASharedFault` was expected to fail.
`TestFaultThatSeveralMetersShareCostsOneTotalDespiteSlowTests` differs from it only in one ciphertext, and needs the opposite choice by the deadline.

## Second attempt: always wait

The seal already waits up to one more deadline if the floor needs the suspects. Waiting in every case would remove that decision and its flag, so we measured it with
`TestDiagnosis/(keys|meters)-100kbps -diagnosis-seeds 6`, which has ten faulty meters among 500.

| Rule | Of 12 seeds, those with a total that is `pending` at its deadline | Meters in those three totals |
| --- | --- | --- |
| Leave out untested suspects at the last moment | 0 | 465, 465, 464 |
| Wait for them | 3, published after 126, 132 and 137 s | 466, 466, 465 |

Waiting gains one meter in each, and breaks the promise of freshness, which the brief makes, for an inclusion that it does not promise. Such a report has no receipt. So the rule stays.

A test before the close would add the missing input, but not in these runs: the suspects return just as the next interval closes. In the scripted test the holders' answers are lost until the deadline,
so no design has a verdict in time. What is left to gain is time. The tests take about 15 s and start once the total meets its floor, so a faster collection should be measured against this case.

## A test that depended on its seed

`TestSuspectWithASlowTestJoinsItsTotal` failed after an unrelated change of the random streams, and in 8 of 16 seeds before the changes to the seal too. It also expected the meter on probation, which needs a passed test.
The script loses the holders' responses from 20 s after the close, and readings arrive over 30 s. In all 16 seeds that meter was included exactly if it had reported before then.
The test now has a burst of 15 s and the same assertion. `TestSlowTestsLeaveOutAtMostTheMeterOnProbation` keeps the old workload, and requires every other live meter.

## Third attempt: wait, and say so

The model that compared the tests of two releases found that the shorter burst had hidden this bug for a meter on probation too. Both earlier attempts took it as given that a total which meets its floor cannot read `withheld`.
From cluster version 6 on it can: a count with `awaits_tests` gives it the provisional reason `untested`. So a total waits for the tests of its implicated meters, has an outcome by its deadline, and lacks no healthy meter.
A meter that ignores a pass before the deadline is still left out, so it cannot delay every total.

**Cost.** Such a total is published after its deadline: by 6 to 17 s in the second attempt's runs. The API has a new reason. Before the finalization the total reads `pending`, or `dropout` if its floor needs the suspects.

**Test.** `TestSuspectWithASlowTestJoinsItsTotal` has its burst of 30 s again, and its weaker twin is deleted. `TestSuspectWithASlowTestJoinsItsTotalAfterASharedFault` passes.
`TestFaultThatSeveralMetersShareCostsOneTotalDespiteSlowTests` required that five healthy meters were left out at the deadline. It now requires an outcome by then, and a total that lacks only the three faulty ones.
