# A resend after a restart recorded the register readings that had been refused

- **Found by** the second model that tested the clients.
- **Symptom.** A source resent its last 8 lines, of which the first lay inside a run of bad samples. Open totals became 3,708 Wh for 4,120.
- **Cause.** Repeated samples have their own baseline, which starts without suspicion. The checkpoint protected only the three intervals up to the latest fault.
- **Fix.** Before the latest fault, a repeated sample gives a reading only once each register has risen, or has its latest good value. Storing the fault's
  first interval would have forgotten an earlier fault. Our test of every restart and resend then found a second way: an old sample with one invalid register
  counted as newer, and with the other's decrease looked like a replaced meter. It now counts as repeated.
- **Cost.** A late backfill before a fault loses its readings while a register is idle that has changed since. A resend can give `refused` events for readings that are already stored.
- **Test.** `TestResendFromAnyLineRecordsNoRefusedReading` in `internal/operator/meterinput`, which fails without either rule.
