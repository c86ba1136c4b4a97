# A repeated return to the present feeder was dropped

- **Found by** the model that tested the fix of [withdrawn-return-undoes-change](withdrawn-return-undoes-change.md), which caused it.
- **Symptom.** The return from a temporary switch was entered twice, before the switch. Final rows stayed on the temporary feeder.
- **Cause.** The repetition counted as the withdrawal of a return.
- **Fix.** It does so only after a change that was withdrawn.
- **Cost.** If only one of a switch's fields was withdrawn, the withdrawal of its return is kept as a change again.
- **What remains.** A return at the time of a withdrawn change, entered before its switch, equals a repeated withdrawal, and is dropped. `f674837` kept both, which was
  [withdrawn-rewiring-returns](withdrawn-rewiring-returns.md) and needed no repetition. Telling them apart takes a separate command for withdrawals.
- **Tests,** in `internal/center/ledger`. `TestRepeatedReturnBeforeItsTemporarySiteChangeIsKept` fails without the fix, and `TestReturnAtTheTimeOfAWithdrawnSiteChangeIsKept` is expected to fail.

[A separate command](../../site-withdrawals.md) has since removed what remained.
