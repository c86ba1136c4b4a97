# A follower could make later totals undecodable with invented reports

**Found by** the model that tested guards. One envelope made 6 of 6 totals final as `undecodable`.

**Cause.** The leader stored the `Append` of any replica that had sent a `Sync` under the current fence, and a stored report wins over that of the meter.
It must also believe what a follower supplies in a merge or as a gateway, because only that one can check the tag.

**Fix.** A replica takes a `Sync` only from the leader that the center names, and a leader merges no report beyond the next interval.
Before it gives up a total, the leader asks each meter directly for a report that came through another replica. If one differs, it unmasks the corrected aggregate
with the same responses: the set is unchanged, so no holder answers twice. On real processes, 0 of 4 totals with an invented report were published before, and 4 of 4 after, each within 0.3 s.

**Rejected.** Letting the meter's report replace the stored one on arrival. A follower that invents the last missing report has the total sealed before that.

**What remains.** A report that is invented for a meter that the leader cannot reach. An honest follower may be the only replica with the receipted report of a dark meter, and the two differ only in
bytes that look random to the leader. So it must freeze either, and the meter may never return. A signature would tell them apart, but adds 64 bytes to a report of 57,
and would take nothing from the attacker: any replica can ask to lead, and then withhold a total. Invented share offsets are left to the diagnosis.

**Tried for that.** The leader left out the reports that it had not received itself, wherever the floor allowed. The attacked total was then published, without the dark meter. But the same rule dropped a receipted report
(`TestReceiptedReportOfAnUnregisteredFollowerIsMerged`), and healthy meters that reach only a follower (`TestLeaderThatMetersCannotReachDelaysATotalByAtMostThreeSeconds`). Those are ordinary faults, so it was undone.

**Cost.** After a failover, a total with a faulty meter is `undecodable` up to four rounds of requests later. Past its last seal time, it waits one timeout. Other totals get no request.

**Test.** `TestLeaderTakesNoAppendUnderItsOwnFence` in `internal/fog/node`, and `TestReportOfAMeterReplacesOneThatAFollowerInvented` in `internal/verify/simtest`, which fails without the fix.
It replaces a test of that name that compared the stored bytes, and requires the exact total instead. `TestInventedReportOfADarkMeterCostsNoTotal` is expected to fail.

**Closed as a limit.** The row moved from the known issues to the threat model. Each node now remembers, in memory, from which replica it got each report: as a gateway, in a merge, or from its leader.
An undecodable outcome stores the suppliers of the reports that no meter confirmed, and `fogsum explain` names them. That costs a follower one map update per report.
The name is a hint and no proof: after a failover it can be the earlier leader, a restart forgets it, and a malicious leader can name anyone. So nothing is drained automatically.
`TestInventedReportOfADarkMeterWithholdsItsTotalAndNamesTheSupplier` replaces the expected failure.
