# Undoing a retirement guessed the phase

- **Found by** the model that tested the operator's tools.
- **How it showed:** two meters of phase C returned under A and B.
- **Cause:** the planner read only the labels of the remaining members.
- **Fix:** it falls back to the meter's label in the neighborhood's current and scheduled rosters.
- **Cost:** none. Once the center has dropped those rosters, the label is still a guess, with a warning.
- **Test:** `TestUndoneRetirementKeepsItsLabel` in `internal/authority`.
