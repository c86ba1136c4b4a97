# After two restores, one under a wrong clock, the center refused its fog nodes

The counter of the [log archive](../../log-archive.md) has replaced this fix, and its test passes whole.

- **Found by** the model that tested the last clock, register and restore fixes.
- **Symptom.** With a center clock 45 s off during one restore, no total followed the second.
- **Cause.** The second restore has the lower history, so it looked [superseded](old-majority-returns.md). A history was exempt only while it was in the future.
- **Fix.** The order of events replaces the clocks. Until its first restart, the restored node accepts any history from a fog node that has not registered since the restore.
  A superseded center was stopped for the next restore, so it is past its first run. The exemption starts with the first command, such as the manual's `token create`, so a restore that was abandoned before then still refuses.
- **Cost.** If a restored center keeps running through the next restore, against the manual, it also serves the fog nodes that never reached it before.
- **Still open.** A fog node is refused if it stays down until that node has restarted and the clock has passed the first restore's time. The input then equals that of a superseded center which this fog node never reached, and accepting it there loses totals.
- **Rejected.** Letting the center accept a history whose time it was running through. That would also end the lock-out after a drill that the real fog nodes have reached, but a majority that was only cut off during a real restore has the same input.
- **Tests.** `TestSecondRestoreAcceptsAFogNodeOfTheFirstUnderAFastClock` in `internal/center`, whose last step is expected to fail, and the script `second-restore-refuses-fog`.
