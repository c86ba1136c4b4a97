# A reset carried a missed cancellation across the closure

- **Found by** the model that tested the operator's tools.
- **Symptom.** A merge's cancellation was signed and missed. A reset that was planned before the merge, for a time after it, reopened the source. Until the reset, its meters were enrolled twice and its totals withheld.
- **Cause.** The authority abandoned a missed cancellation only if the closure was in force when the reset was planned.
- **Fix.** It also does if the closure precedes the reset's time.
- **Tests.** `TestResetAfterAScheduledMergeCarriesNoMissedCancellation` in `internal/authority`, and the script `reset-across-closure`.
