# A later signed file carried one side of a move

- **Found by** the model that tested rosters.
- **How it showed:** a merge missed its time, and a later file or the documented recovery named one of its neighborhoods. Meters were then in two neighborhoods or in none, and totals stayed withheld.
- **Cause:** the authority added and abandoned earlier rosters only for a proposal's own neighborhoods. Nothing recorded that two steps were one move.
- **Fix:** each `SigningStep` links to the other side. A file includes linked rosters transitively, with the definition of a new neighborhood. Abandoning a step abandons the linked ones at the same interval. A proposal that lacks a linked neighborhood, and so its epoch keys, is refused with the command that plans both. So is a cancellation of one side.
- **Cost:** archive version 4. After a missed move, a renewal that has only one side needs `--omit` for it. The links of steps that an earlier release has signed are [derived](previous-missed-move-one-sided.md).
- **Test:** `TestLaterFileCarriesBothSidesOfAMove`, `TestMissedMoveIsCarriedOnlyWithBothSides`, `TestMoveAfterAMissedChangeIsAbandonedOnBothSides` and `TestOneSideOfAnUnappliedMoveCannotBeCancelled` in `internal/authority`.
