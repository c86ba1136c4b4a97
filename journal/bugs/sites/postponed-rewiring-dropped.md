# A postponed feeder change was dropped

- **Found by** the model that tested the fix of [withdrawn-rewiring-returns](withdrawn-rewiring-returns.md), which caused it.
- **Symptom.** A rename and a feeder change were scheduled for a later time too, and then withdrawn for the earlier one. The feeder never changed.
- **Cause.** Any field with the previous value counted as a withdrawal if its time had a stored change.
- **Fix.** It must replace another stored value, or [have nothing to postpone](withdrawn-return-undoes-change.md).
- **Cost.** Repeating the withdrawal of one of several fields schedules that value, as in earlier releases. Its input equals that of a postponement.
- **Tests.** `TestPostponedSiteChangeIsKept` in `internal/center/ledger`, and the script `postponed-rewiring-dropped`.
