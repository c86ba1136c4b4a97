# A follower could make later totals undecodable with invented reports

**Found by** the model that tested guards. One envelope made 6 of 6 totals final as `undecodable`.

**Cause.** The leader stored the `Append` of any replica that had sent a `Sync` under the current fence, and a stored report wins over that of the meter.

**Fix.** Partial: a replica takes a `Sync` only from the leader that the center names, and a leader merges no report beyond the next interval.

No fix in the fog can close the rest. A follower may be the only replica with a receipted report of a dark meter, or the only gateway of a meter. It alone has checked the tag, under a
symmetric key, so the leader cannot tell that report from an invented one. That needs a signature of the meter. Any replica can also ask to lead, and then withhold a total.

**Cost.** None.

**Test.** `TestLeaderTakesNoAppendUnderItsOwnFence` in `internal/fog/node`. `TestReportOfAMeterReplacesOneThatAFollowerInvented` is expected to fail.
