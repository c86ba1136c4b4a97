# After two restores, one under a wrong clock, the center refuses its fog nodes

- **Found by** the model that tested the last clock, register and restore fixes.
- **Symptom.** With a center clock 45 s off during one restore, no total followed the second.
- **Cause.** The second restore has the lower history, so it looks [superseded](bug-old-majority-returns.md). A history is exempt only while it is in the future.
- **Still open, without an attempt.** That fix stays, because the old bug lost totals.
- **Test.** `scenarios/finds/run.py second-restore-refuses-fog`, outside CI.
