# A follower could make later totals undecodable with invented reports

**Found by** the model that tested guards. One envelope made 6 of 6 totals final as `undecodable`.

**Cause.** The leader stored the `Append` of any replica that had sent a `Sync` under the current fence, and a stored report wins over that of the meter.

**Fix.** Partial: a leader ignores such a `Sync`. Invented reports still enter through a `SyncReply`. Closing that needs a meter's report to replace a replicated one in the table,
the aggregate and the log, which was not tried.

**Cost.** None.

**Test.** `TestLeaderTakesNoAppendUnderItsOwnFence` in `internal/fog/node`. `TestReportOfAMeterReplacesOneThatAFollowerInvented` is expected to fail.
