# A restore can recreate a discarded split (open)

- **Found by** the model that tested the last fixes of rosters.
- **Symptom.** A split and a reset were missed, and a second reset was applied. A restore that was also given the file of the split created its neighborhood: 28 enrollments for 22 meters.
- **Cause.** From the code: a reset names the abandoned versions only if its own step replaced them, and here the first reset had.
- **Fix.** None was tried.
- **Test.** None yet. It showed in 2 of 2 runs on real processes.
