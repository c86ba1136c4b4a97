# A restore recreated a discarded split

- **Found by** the model that tested the last fixes of rosters.
- **Symptom.** A split and a reset were missed, and a second reset was applied. A restore that was also given the file of the split created its neighborhood: 28 enrollments for 22 meters.
- **Cause.** A reset named the abandoned versions only if its own step replaced them, and here the first reset had.
- **Fix.** It also names those of an earlier replacement that the center lacks. A forged version can hide that, so it lists the discarded neighborhoods too. The script now ends with 22 enrollments.
- **What failed.** Naming the versions of every recent replacement made a restore skip applied rosters, in 2 of 600 [random sequences](../authority/random-roster-sequences.md): a replacement can itself be refused, because an earlier file arrives first.
- **Rejected.** A check in the ledger that no meter is enrolled twice. A file is applied whole, so one meter with the exception `overlap`, or in a forged neighborhood, would block the fleet's renewal or the reset.
  The random sequences check the invariant instead.
- **Cost.** One more field in the signed file of version 4.
- **Test.** `TestRestoreSkipsAMissedSplitAfterAMissedReset` in `internal/authority`, which failed without the fix.
