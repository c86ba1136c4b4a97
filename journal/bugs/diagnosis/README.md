# Bugs: diagnosis

| Entry | Bug |
| --- | --- |
| [checker-excuses-untested](checker-excuses-untested.md) | The checkers excused any `untested` total |
| [confirmation-waits-behind-pass](confirmation-waits-behind-pass.md) | A total with wrong holders waited for the tests of all meters |
| [dark-probation-meter-spoils-total](dark-probation-meter-spoils-total.md) | A meter on probation that went dark after its report spoiled a second total |
| [failover-keeps-suspects](failover-keeps-suspects.md) | After a failover, a published total left every meter a suspect |
| [follower-report-injection](follower-report-injection.md) | A follower could make later totals undecodable with invented reports |
| [late-failure-probation](late-failure-probation.md) | A corrupt report in a late total put the healthy meters on probation |
| [malformed-report-finalizes](malformed-report-finalizes.md) | A malformed report made an earlier, correct total undecodable |
| [nat-backlog-spoils-totals](nat-backlog-spoils-totals.md) | Behind a NAT, one faulty meter spoils every total of a center outage (open) |
| [nat-diagnosis-omits-healthy](nat-diagnosis-omits-healthy.md) | Behind a NAT, one failed decryption kept healthy meters out of later totals |
| [nat-failover-forgets-failed-total](nat-failover-forgets-failed-total.md) | A new leader cleared the meter that had spoiled a total, without probation |
| [old-epoch-quarantine](old-epoch-quarantine.md) | A repaired meter stayed out of the late totals of the previous epoch |
| [probation-backlog](probation-backlog.md) | A quarantined meter's untested reports spoiled provisional totals |
| [probation-delays-nat-totals](probation-delays-nat-totals.md) | On a shared mesh behind a NAT, a probation makes each total late (open) |
| [probation-lost-at-rotation](probation-lost-at-rotation.md) | Probation did not cross an epoch boundary when a total was late |
| [repaired-meter-requarantined](repaired-meter-requarantined.md) | A wrong report in a provisional total kept a repaired meter out |
| [rotation-strands-probation-report](rotation-strands-probation-report.md) | A total that needed a report on probation stayed withheld after a rotation |
| [selective-holders-cause-probation](selective-holders-cause-probation.md) | Selectively wrong holders put healthy meters on probation |
| [suspects-delay-second-total](suspects-delay-second-total.md) | A total that waited for its suspects was pending at its deadline |
| [total-outlasts-probation](total-outlasts-probation.md) | A wrong report spoiled a total that outlasted its meter's probation |
| [two-holders-pass-range-test](two-holders-pass-range-test.md) | Two colluding holders passed a reading out of range |
| [untested-suspects-omitted](untested-suspects-omitted.md) | Healthy suspects were left out when their tests outlasted the seal |
| [untested-suspects-spoil-second-total](untested-suspects-spoil-second-total.md) | Ten faulty meters cost two totals on a slow link |
| [wrong-responses-never-requested-again](wrong-responses-never-requested-again.md) | A total stayed pending after its wrong holders were correct again |
