# A reset loses the total of the interval in which it is applied

**Found by** the model that wrote the reset. It needs a forged epoch that is in force.

**Cause.** Meters encrypt that interval's reading under the forged epoch before they learn of the reset, and the center has already revoked that epoch.

**Fix.** None.

**What failed.** Two designs were rejected without being built. A second report for the interval breaks the rule of one report per interval.
Keeping the forged epoch until the reset begins publishes sums over members that the thief has chosen, such as one home and fake meters.

**Cost.** One total per neighborhood, which stays withheld until it expires.

**Test.** `TestResetKeepsTheTotalOfItsOwnInterval` in `internal/verify/simtest` is expected to fail.
