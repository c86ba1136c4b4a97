# A reset that was signed late reopened a closed neighborhood

- **Found by** the model that tested the operator's tools. `f674837` does not have it.
- **Symptom.** A reset was planned before a closure, and postponed beyond it. The neighborhood was open until the new time, so final roll-ups became incomplete, and a merge's meters were in both neighborhoods.
- **Cause.** The authority signs a scheduled closure again, for the reset's time. `roster apply` skipped such a later closure only if the center had got the first after the reset was planned.
- **Fix.** It also skips it if the center had the first before. So does a restore. Fixing the authority instead would leave out `--cancel-scheduled`, whose proposal does not show that the center has the closure.
- **Cost.** A forged closure with a low version stays if the archive closes that neighborhood later anyway.
- **Tests.** `TestResetThatIsSignedLatePostponesNoClosure` in `internal/authority`, and the script `late-reset-reopens-closure`.
