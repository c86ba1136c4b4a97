# A merge waits for keys after a renewal

- **Found by** the model that tested the operator's tools.
- **How it shows:** for up to a day after a renewal, the planner refuses a merge, a split or a large move for too few epoch keys. No total is lost.
- **Cause:** the source's scheduled epoch lists the meters' next keys, and they upload others only after they install it.
- **Attempt:** the destination took the keys of the source's scheduled epoch. On real processes, 11 meters then merged into 10 at once, and 8 of 8 totals were complete.
  With the fourth release's firmware, which refuses a key of another neighborhood, all 8 were withheld. The authority cannot see the firmware, so the attempt was undone.
- **Test:** `TestMergeFollowsARenewalBeforeItsMetersUploadAKey` in `internal/authority` is expected to fail.

The [chain](../../roster-chain.md) has since closed what was open here.
