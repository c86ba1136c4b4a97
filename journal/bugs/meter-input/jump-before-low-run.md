# A true jump hid a later bad run

- **Found by** the model that tested the last clock, register and restore fixes. Within one file it is older; [the fix for file boundaries](bad-run-at-file-boundary.md) extended it to two.
- **Symptom.** In one run, four totals had 112 Wh for 412.
- **Cause.** The three true rows after the jump were the shortest run that explained the decrease, although the register jumped even without them.
- **Fix.** The shorter run clears the longer one only if no jump remains without it, and the longer one explains no second jump. Otherwise both are refused.
  A jump with its own decrease is another run, so the rows between two spikes still pass. The rule also finds a low run after a meter's very first row.
  The first version left a single bad sample beside a refused run unseen, which random files showed: `TestLowSampleAfterAHighRunGivesNoWrongReading`.
- **Cost.** With two faults within a day, the true rows between them may be refused. [The counts](bad-run-at-file-boundary.md) cover both fixes.
- **Tests,** in `internal/operator/meterinput`. `TestJumpBeforeALongerLowRunGivesNoWrongReading`, `TestLowRunAfterTheVeryFirstRowGivesNoWrongReading` and the seeded `TestNoBadRunInTwoFilesGivesAWrongReading` fail without the fix, as does the script of this name.
