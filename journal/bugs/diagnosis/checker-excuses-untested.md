# The checkers excused any `untested` total

**Found by** the model that tested the fixes of the diagnosis, by reading.

**Cause.** `simtest` accepted the reason `untested` whenever a test had an interceptor, in any neighborhood, and then required no final outcome by any time. `audit` accepted it even before the fault had started.

**Fix.** `simtest` requires that a meter enrolled for that total has already had a datagram or a stored secret altered. If the readings were ready in time, the total must be final one interval after its deadline, or one deadline if that is longer.
`audit` requires that the fault started before the read. Its limits on publication never depended on the reason.

**Wrong guess.** We first counted only altered datagrams. `TestDiagnosis/keys-100kbps` then failed, because it damages stored keys.

**Still open: `slow-tests-delay-total`.** [Waiting for the tests](untested-suspects-omitted.md#third-attempt-wait-and-say-so) publishes such a total after its deadline.
`TestFaultThatSeveralMetersShareCostsOneTotalDespiteSlowTests` had stopped requiring publication by then. It requires it again, as an expected failure.

**Test.** The four `untested` cases in `internal/verify/audit/check_test.go`. No test shows that the new checks of `simtest` fail.
