# A withdrawn change of a feeder or name undid a later one

- **Found by** the model that tested the clients. `f674837` has it too.
- **Symptom.** A change was scheduled and withdrawn, and another one made before its time. At that time the original feeder returned, in final rows and roll-ups.
- **Cause.** The withdrawal was stored as a change to the previous value, which was hidden only while it changed nothing.
- **Fix.** From format 4, the ledger clears a field of a stored change that is [set back](postponed-rewiring-dropped.md) to the previous value.
- **Cost.** A change that was withdrawn under an earlier release must be scheduled and withdrawn again.
- **Rejected.** Clearing every hidden field before each change needs no such step, but drops a change that nobody withdrew while an earlier one hides it.
- **Tests.** `TestWithdrawnSiteChangeUndoesNoLaterOne` in `internal/center/ledger`, and the script `withdrawn-rewiring-returns`.
