# A true jump at the end of a file hides a later bad run

- **Found by** the model that tested the last clock, register and restore fixes.
- **Symptom.** In one run, four totals had 112 Wh for 412.
- **Cause.** From the code: since [the fix for file boundaries](bug-bad-run-at-file-boundary.md), the three true rows after the jump are the shortest run that explains the decrease.
- **Still open, without an attempt.** That fix stays, because the old bug took one fault, and this takes two.
- **Test.** `scenarios/finds/run.py jump-before-low-run`, outside CI.
