# A restore applied a merge that a reset had superseded

- **Found by** the model that wrote the [random sequences](bug-random-roster-sequences.md).
- **How it shows:** a merge is signed, a reset carries it, and the merge's own file adds nothing. A restore that is given both fails: "its intervals can have no gap". It succeeds without the merge's file.
- **Cause:** signed files do not show the order in which they were applied, so the restore closes the source at the merge's time, and refuses the reset's later closure.
- **Fix:** the reset's file names the joins and removals that were too late for the center when it was planned, and the restore skips them.
- **Still open:** a merge that could still be applied when the reset was planned. Under a new certificate the center accepts either order, so the authority cannot name it:
  [naming more versions](bug-restore-revives-split.md) made a restore skip applied rosters. Skipping only the closure in the restore would enroll its meters twice.
- **Tests:** `TestRestoreSkipsAMissedMergeThatAResetSuperseded` in `internal/authority` failed without the fix. `TestRestoreSkipsAScheduledMergeThatAResetSuperseded` is expected to fail.
