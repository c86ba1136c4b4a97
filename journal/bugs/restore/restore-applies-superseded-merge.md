# A restore applied a merge that a reset had superseded

The restore no longer infers an order: see the [log archive](../../log-archive.md).

- **Found by** the model that wrote the [random sequences](../authority/random-roster-sequences.md).
- **How it shows:** a merge is signed, a reset carries it, and the merge's own file adds nothing. A restore that is given both fails: "its intervals can have no gap". It succeeds without the merge's file.
- **Cause:** signed files do not show the order in which they were applied, so the restore closes the source at the merge's time, and refuses the reset's later closure.
- **Fix:** the reset's file names the joins and removals that were too late for the center when it was planned, and the restore skips them.
- **Second fix,** for a file that could still be applied then. The center accepts both orders, and ends with other rosters until the reset begins, so no restore can decide from the files alone.
  The reset's file now has the center's version at its planning, if a later signed version takes effect before the reset. A restore that gets such a version refuses, names both files, and asks for `--rosters-in-order`. It then replays the files in the given order.
- **Rejected:** refusing the reset at the center if that file came first, or putting the file's rosters into the reset's. Either leaves one outcome, but can cost a reset after a theft a second signing.
  [Naming more versions](restore-revives-split.md) as abandoned made a restore skip applied rosters.
- **Cost:** one more field in the signed file of version 4, and in this case the operator must know the order. `roster apply` reports the superseded file as already present.
- **Tests,** in `internal/authority`: `TestRestoreSkipsAMissedMergeThatAResetSuperseded` failed without the first fix, and `TestRestoreSkipsAScheduledMergeThatAResetSuperseded` without the second. `TestRestoreFollowsTheOrderOfAMergeAndAReset` has both orders.
  The [random sequences](../authority/random-roster-sequences.md) now also pass the files that added nothing, shuffle them, replace certificates, and compare every past epoch.
- **Still open:** the refusal. `TestRestoreSkipsAScheduledMergeThatAResetSuperseded` expects that failure without the option.
