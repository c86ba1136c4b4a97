# Healthy suspects were left out when their tests outlasted the seal

**Found by** the model that measured diagnosis (K5). After one corrupt report, six meters that had been dark missed the next total.

**Cause.** The meters that are missing from a failed total become suspects, because they may have the same fault. At the last seal time, every suspect without a verdict was left out,
even if the diagnosis had found one faulty meter among all others.

**Fix.** While at most one meter is quarantined or on probation, only suspects with evidence against them are left out: a probation, an ignored pass, or an unproven report in a failed total.
The seal still waits for the others' tests until the last moment. An attacker gains nothing: a meter could always pass one test, and then spoil one total.

**Cost.** If there is exactly one known faulty meter, a second was dark, and its test outlasts the seal, that one costs a total too.

**Still open** after two or more faulty meters. With ten among 500, and 25 dark, one of the 25 is faulty 40% of the time. Without a verdict no choice is right:

| Choice | Result |
| --- | --- |
| Include them | A faulty one spoils the total for good, because holders answer for one set. |
| Wait | The total misses its deadline. It meets its floor, so it cannot read `withheld`. |
| **Leave them out** | The total is exact for its list, and on time. |

[Faster tests](bug-suspects-delay-second-total.md) did not end it on a full link: 7 of 16 second totals had 462 to 464 meters, where about 465 are healthy.

**Test.** In `internal/verify/simtest`, `TestSuspectWithASlowTestJoinsItsTotal` has 93 of 99 meters without the fix. `TestSuspectWithASlowTestJoinsItsTotalAfterASharedFault` is expected to fail.
`TestFaultThatSeveralMetersShareCostsOneTotalDespiteSlowTests` differs from it only in one ciphertext, and needs the opposite choice by the deadline.
