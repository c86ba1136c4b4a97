# The retirement of a meter with a queued move had no effect

- **Found by** the model that tested rosters.
- **How it showed:** a move and then a retirement of one meter were planned, signed and applied without an error, and the meter stayed enrolled.
- **Cause:** a removal from a neighborhood that no longer had the meter counted as done, although the meter had only moved.
- **Fix:** the authority looks up where the signed rosters leave the meter. It refuses the retirement after the move, and the move after the retirement. The planner's replay of its queue reports both.
- **Cost:** the move of a meter with an applied, scheduled retirement is refused too while its neighborhood has unapplied rosters.
- **Test:** `TestRetirementAndMoveOfOneMeterContradictEachOther` in `internal/authority`.
