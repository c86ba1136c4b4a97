# After a rising spike in an idle export, no reading was accepted again

- **Found by** the third model that tested the input fixes. It was a regression of [another fix](stale-register-file.md).
- **Symptom.** An export of 0 read 300 and 500 Wh, and returned. All later readings were refused.
- **Cause.** The subtraction now saw that decrease, and only a rise ends a suspicion.
- **Fix.** One of several registers that fell by at most 15 kWh is accepted after a day,
  as a frozen one would have been at once. A quicker rule for unused registers [gave wrong readings](new-register-drop-hidden.md).
- **Cost.** Until then the register equals one that is stuck at an old value, so that day's readings stay refused (`ambiguous-rows-refused`). One that really is stuck for over a day gives wrong readings.
- **Test.** `TestRisingSpikeOfAnIdleExportDoesNotEndTheReadings` in `internal/operator/meterinput`, which fails without the fix. `TestRisingSpikeOfAUsedExportCostsOnlyItsOwnReadings` is expected to fail.
