# Meters dropped true reports while most clocks were behind

Fixed by the [label gate](../../meter-clocks.md), which replaced the rules below.

- **Found by** the model that traced the failing seeds, in seed 9104089.
- **Symptom.** The center's clock and most meters' were behind by over half an interval. The fog answered two waiting reports with `premature`, and their total stayed below its floor.
- **Cause.** That is the rule against [a fast clock](fast-clock-reading-published.md). When it applies, a right meter among slow ones gives every node the same input as a fast meter among right ones. They differ only once the step is undone, and by then the report was gone.
- **Fix.** No outcome is final before its interval closes, so a final ack is a lower bound on the time. The meter keeps the refused bytes if the earlier acks contradict the refusal, and sends them again once a later one does too. With the script of this name, 6 totals were lost before, and none after.

| Option | Result |
| --- | --- |
| Require the meters' median to be near the center's time | Not built: it misses a common time server. |
| The fog withholds `premature` after a step back | Not built: if the step was a correction, a fast meter that then goes dark keeps its wrong report. |
| Keep the ciphertext, and poll the fog's time | Not built: it polls for 7 days, and a center that steps ahead releases wrong readings. |
| Keep it, and go by final acks (chosen) | No new message. Acks do not count while the meter's own clock has stepped, or a time server that is ahead twice would release a wrong report. |

- **Cost.** One report in memory per refusal, until the reading's eviction. Its total waits for the first one that is final after the correction.
- **What remains.** The report is lost if the meter has had no final ack since its start, or restarts before the later one. A meter that is ahead gets the same inputs: `TestRestartAfterARefusalLeavesNoEvidence`.
  Conversely, if all clocks are ahead from a meter's start on, and the others are corrected and then return to the same error, it restores a wrong report.
- **Tests.** `TestReportsOutlastAStepBackOfMostClocks` in `internal/verify/simtest` and `TestRefusedReportIsRestoredOnlyIfEarlierAndLaterAcksContradictTheRefusal` in `meter` fail without the fix. `TestRefusedTrueReportOutlastsARestart` is expected to fail.
