# `explain` called an interval after a closure pending

- **Found by** the models that tested the API and the clients.
- **Symptom.** `pending (no_roster)` and `Final: no` after a neighborhood's closure, or before its first interval.
- **Cause.** Every interval without an outcome was pending. Only the remedy named the closure.
- **Fix.** Such an interval is `absent`, with the reason `closed` or `not_started`. That is final once the closure has taken effect, or the interval has closed.
- **Cost.** `explain --json` has a fourth status.
- **Test.** `TestExplainCallsNoIntervalOutsideALifetimePending` in `internal/center/service`.
