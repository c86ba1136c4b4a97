# A reset postponed the closure of an applied merge

- **Found by** the model that tested the operator's tools. `f674837` does not have it.
- **Symptom.** A merge and a later change of its destination were planned together, and applied. After a reset, the meters moved in time, but their source closed only with that change, and withheld every total until then.
- **Cause.** No proposal had shown the authority that the center has the merge, so it started both resets with the last change. `roster apply` accepted the later closure.
- **Fix.** That of [late-reset-reopens-closure](late-reset-reopens-closure.md): it skips that closure.
- **Tests.** `TestResetPostponesNoClosureOfAnAppliedMerge` in `internal/authority`, and the script `reset-postpones-applied-merge`.
