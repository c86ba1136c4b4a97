# A split's cancellation that was signed late retired the split's meters

- **Found by** the model that tested the operator's tools. `f674837` has it too.
- **Symptom.** The cancellation was postponed beyond the split. The new neighborhood closed, and its 6 meters were enrolled nowhere.
- **Cause.** The source kept the members that it had at the postponed time, while the new neighborhood's entry stayed a closure.
- **Fix.** The authority refuses a late cancellation whose closure would retire a meter that joins in between. A merge then undoes the split.
- **Tests.** `TestCancellationThatIsSignedAfterItsSplitIsRefused` in `internal/authority`, and the script `late-cancellation-retires-split`.
