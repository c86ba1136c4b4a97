# A resend after a restart recorded the register readings that had been refused

- **Found by** the second model that tested the clients.
- **Symptom.** A source resent its last 8 lines, of which the first lay inside a run of bad samples. Open totals became 3,708 Wh for 4,120.
- **Cause.** Repeated samples have their own baseline, which starts without suspicion. The checkpoint protected only the three intervals up to the latest fault.
- **Fix.** Before the latest fault, a repeated sample gives a reading only once each register has risen, or has its latest good value. Storing the fault's
  first interval would have forgotten an earlier fault. Our test of every restart and resend then found a second way: an old sample with one invalid register
  counted as newer, and with the other's decrease looked like a replaced meter. It now counts as repeated.
- **Second round.** The model that tested the fix broke that rule three times: with a second resend to one process, a run that was 16 kWh too high, and a step from a stale value
  to the true one, which passed for the confirming rise. No rule on the repeated samples alone is safe. The checkpoint now has the span between the last two faults,
  and up to the latest fault a repeated sample counts only within it. Skipping all of them lost a true backfill.
  That model's fuzzer then showed a high run within a backfill, which passed for a clock that was set back (`TestHighRunWithinABackfillGivesNoWrongReading`).
- **Cost.** A late backfill from before the last two faults is lost. A resend can give one `refused` event for readings that are already stored. The checkpoint has 8 more bytes.
- **Test.** `TestRestartsAndResendsGiveNoWrongReading` (3,000 seeds of faults, files, lines, restarts and resends) and `TestLateSamplesOfAFaultCostOneEvent` in `internal/operator/meterinput`. Both fail with the first fix.
