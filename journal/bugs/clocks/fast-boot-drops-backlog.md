# A boot with a fast clock drops a true backlog

Fixed by the [label gate](../../meter-clocks.md), which replaced the rules below.

- **Found by** the model that tested the last clock, register and restore fixes.
- **Symptom.** Dark meters without a final ack since their start booted an hour ahead, and were corrected 2 s later. Six of eight totals were lost.
- **Cause.** [The fix for downtime](downtime-hides-correction.md) takes the step forward for downtime, and counts the step back.
- **Fix.** A reading is exempt from that rule if a final ack proves that its clock was not ahead, but a start forgot that proof. A lower bound on the time holds after any downtime, so the meter now stores it with each reading, each save of the clock and at a clean stop.

| Option | Result |
| --- | --- |
| Discount only the downtime that cancels an earlier step back | Not built: it publishes the readings of a fast clock that is corrected after a downtime. |
| Trust a start whose step is within the drift | Not built: it needs the same record, and covers only 45 s. |
| Store the bound (chosen) | It exempts only readings that are proven due. |

- **Cost.** A record of 4 bytes in commits that exist anyway, and one commit per clean stop. Earlier firmware ignores it.
- **What remains.** The bound lags by the time from its last save to the next start. From half an interval on, or before the very first final ack, the readings are still dropped.
  After a long downtime no fix exists: `TestFastBootAfterALongDowntimeLeavesNoEvidence` shows that a meter with wrong readings has the same state at the same time.
  A short power failure late in an interval is enough if no reading waits unencrypted. Covering it would take several more writes in every interval of every meter, and was not built.
  Seeds 21668 and 12006712 of `TestSeeds` still fail: their meters have never had a final ack. Fetching the fog's time at key setup could replace that ack, and was not tried.
- **Tests,** in `meter`. `TestFinalAckOfAnEarlierStartProvesAReadingDue` and `TestCleanStopKeepsTheProofOfAFinalAck` fail without the fix, as does the script of this name. `TestTrueReadingWithoutAnEarlierAckOutlastsABootWithAFastClock` is expected to fail.
