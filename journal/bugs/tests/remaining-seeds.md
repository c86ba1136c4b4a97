# 40 of 100,000 random seeds still fail

**Found by** `TestSeeds`, from seed 14000000 at `fba14bf6`. No seed had a wrong total or broke a privacy rule. No fix was tried for the rows without a link.

| Seeds | Kind | Examples | What is known |
| --- | --- | --- | --- |
| 20 | A late total (15) or a missing meter (5) on 50 kbit/s | 14005191, 14016733 | Grouped by their link only. Earlier ones were mostly `key-setup-fills-slow-mesh`. |
| 6 | A total is never published | 14006180, 14016379, 14033982, 14074845, 14081393, 14085181 | In each, meter clocks were wrong, and meters dropped readings as [mislabelled](../clocks/fast-boot-drops-backlog.md) or [premature](../clocks/true-report-called-premature.md). |
| 6 | A fog failure adds 3.2 to 7.9 s | 14036906, 14087122, 14095384 | Not traced. Seed 502824 had this symptom from a [partial partition](../fog-replication/partial-partition-adds-timeouts.md). Seeds 30000890 and 30015821 have it without any fault: all readings come early, and a meter waits for the send time of its first ack. They were the only failures among 1,500 plans with a single failure. |
| 5 | A reading has no final answer in time | 14022694, 14069729, 14059027 | Four have relays. In 14022694 the meter's report is in the total, and its one ack after the fog's crashes did not end it. |
| 2 | A late total with relays | 14010184, 14028794 | Not traced |
| 1 | A missing meter on an unlimited link | 14016818 | The meter's fog node failed 25 ms after its key setup. The next leader never asked it, and its one report before the cutoff went to the failed node. |

**Tests,** expected to fail, in `internal/verify/simtest`: `TestRelayGetsTheFinalAckOfItsOwnReportAfterFogCrashes` and `TestMeterJoinsItsFirstTotalIfItsFogNodeFailsJustAfterKeySetup`.
