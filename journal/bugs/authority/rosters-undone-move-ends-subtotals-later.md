# An undone move ended the subtotals at the next change

- **Found by** the model that tested rosters.
- **How it showed:** five of a class's 105 meters were moved, and returned before that took effect. The next retirement ended the subtotals, with 99 established meters.
- **Cause:** only the undoing proposal treated them as established. The registry then recorded them as new members.
- **Fix:** the registry keeps their `JoinVersion`, as it does after an undone retirement. The check for one key in two batches relied on a new version, so it now also compares the first interval.
- **Cost:** none. A move that was undone before this fix still counts as a join.
- **Test:** `TestUndoneMoveKeepsSubtotalsAtTheNextChange` in `internal/authority`.
