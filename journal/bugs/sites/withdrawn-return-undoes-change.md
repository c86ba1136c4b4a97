# The withdrawn return of a temporary feeder undid a later change

- **Found by** the model that tested the fix of [postponed-rewiring-dropped](postponed-rewiring-dropped.md). `f674837` has it too.
- **Symptom.** A switch to another feeder and its return were withdrawn in that order. The return still took effect, over a later change.
- **Cause.** After the first withdrawal, the return already had the previous value, so its withdrawal counted as a repeated postponement.
- **Fix.** That is a withdrawal if no scheduled change of that field precedes it, since there is then nothing to postpone.
- **Tests.** `TestReturnOfATemporarySiteChangeCanBeWithdrawnOrPostponed` in `internal/center/ledger`, and the script `withdrawn-return-undoes-change`.
