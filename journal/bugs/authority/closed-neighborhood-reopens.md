# A closed neighborhood reopened under the authority's next certificate

- **Found by** the model that tested the center.
- **Symptom.** After a routine renewal of the certificate, a change file that named a closed neighborhood was accepted. Its last open epoch was in force again from the closure on, so final, complete roll-ups became incomplete.
- **Cause.** The center removes a closure for any later epoch under a later certificate, because a reset must undo a forged one, and a roster does not say whether it is a reset.
  The planner's check passed once the closure was the only roster left, which it took for a neighborhood that had never opened.
- **Fix.** The center lists whether a neighborhood has had an interval. The planner then refuses the change, and so does `roster apply`, whose file marks a reset.
  A restore does not check, because it must repeat what an earlier release has applied.
- **The same mistake.** A neighborhood that was cancelled before its start, and created again under the next certificate, began with its cancelled epoch. The center now leaves that closure in place.
- **Cost.** The field `has_intervals` in the operator's protocol.
- **Tests.** `TestNextCertificateReopensNoNeighborhood` and `TestNextCertificateRevivesNoEpochOfACancelledNeighborhood` in `internal/authority`, and the script `closed-neighborhood-reopens`.
