# One or two bad samples of an idle register still ended a meter's readings

- **Found by** the fifth model that tested meter input. It was a regression: `f674837` resumes.
- **Symptom.** Four more shapes, such as a first row of zeros or an export that read 0 and 255, were each followed by over 200 refused readings.
- **Cause.** Only a rise ended a suspicion, with a list of exceptions that three fixes had each extended by one shape.
- **Fix.** The default is reversed. Every suspicion ends after 96 equal samples, unless the register was in use and fell by over 15 kWh or jumped.
  Rises within a day of a fault may belong to it, so 96 of those are needed to show use, and otherwise three.
- **Cost.** A register that is stuck from its first samples, or from an idle day, is accepted after a day, as a frozen one is at once. An idle one that seems to rise three times by over 15 kWh in all
  equals [a new export that fails](new-register-drop-hidden.md), and stays refused. The checkpoint has 2 more bytes per register.
- **Test.** `TestNoTwoBadSamplesOfAnIdleRegisterCostOverADay` (400 seeds) in `internal/operator/meterinput`, which fails without the fix. `TestUsedRegisterThatIsStuckForDaysGivesNoWrongReading` holds the other side.
