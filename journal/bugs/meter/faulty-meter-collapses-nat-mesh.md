# One faulty meter stopped every later total of a multi-hop mesh behind a NAT

**Found by** the model that tested meters. With one damaged meter among 250 on 150 kbit/s, no total after the spoiled one had a final outcome.

**Cause.** A failure makes every meter a suspect, and each ack told a suspect to poll every 20 s, whatever the link carried. That was 12.5 polls a second on a link for about 6.
The mesh collapsed, so no test ended, and each new report renewed the polls.

**Fix.** A diagnosis that needs the link for longer than the burst is deferred (`internal/fog/quarantine/airtime.go`). Its subjects' polls take a quarter of the measured rate. The holders poll more
often only from the last quarter of the openings on. No poll is scheduled during a collection, or in the minute after the deadline. A pass waits for each meter's next poll, so that it needs one round of holders for all meters.

| Tried, with 300 meters and intervals of 5 minutes | Result |
| --- | --- |
| A third of the rate for the subjects, and a third for the holders from the first opening on | The mesh collapsed in every interval, and the backlog took 29 minutes. |
| Quarters, and polls from 30 s after the deadline on | Collapses remained in 2 of 4 seeds. The meters of a pending total poll for its outcome in the minute after the deadline, at 5 a second. |
| **Polls from 60 s after it, and the holders' polls and answers count towards the deferral** | No collection collapsed in 4 seeds. Before, the last pass for a few meters was urgent, and met the next reports. |

Batches that keep their bindings open were not built. Each needs its own round of 64 holders, which is about 2,500 exchanges in all, against 1,600 (computed).

**Cost.** With intervals of 5 minutes, the totals that close during the diagnosis are late: [figures](../../../docs/diagnosis.md#slow-links). A pass waits up to 285 s for a meter that has just gone dark.
On such a link even the test of one quarantined meter follows the collection, so a repaired meter returns one interval later.

**Test.** `TestFaultyMeterCostsOneTotalOnEveryLink/nat-multihop-250` in `internal/verify/simtest` has no final outcome after the spoiled total without the fix.
