# A reset left a moved meter in two neighborhoods, or in none

- **Found by** the model that fixed [one-sided moves](one-sided-move.md), by reading the code.
- **How it showed:** in four ways, each reproduced by a test before the fix. One side was reset while a signed move was unapplied; the same after the move had missed its time; `--cancel-scheduled` named one side;
  or both were reset, and a scheduled change postponed only one.
- **Cause:** a reset takes its members from the archive and needs no earlier roster, so it ignored the links between signing steps. It also recorded the archive's version as the center's, which hid the move from later proposals.
- **Fix:** a reset's file includes the other side of each move that the center is not known to hold. The center skips that side if it has it, and refuses the file if it is too late. Resets on both sides start together.
  The planner adds the other side to a cancellation, and the authority refuses one without it.
- **Rejected:** refusing every reset with such a move. The authority learns that a move was applied only from a later proposal, so it would refuse most resets that follow one.
- **Cost:** after a missed move, both neighborhoods must be reset. A scheduled change on one side can postpone the other's reset too.
- **Tests:** `TestResetOfOneNeighborhoodCarriesBothSidesOfAMove`, `TestResetCarriesAMissedMoveOnlyWithBothSides`, `TestResetCancelsBothSidesOfAMove` and `TestResetPostponesBothSidesOfAnUnappliedMove` in `internal/authority`.
