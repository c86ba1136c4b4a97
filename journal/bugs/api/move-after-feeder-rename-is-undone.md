# A feeder's rename undid a move in the same interval

- **Found by** the model that tested the clients.
- **Symptom.** After `feeder rename` and then `neighborhood update --feeder`, the neighborhood was on its new feeder for one interval, and then back. Both roll-ups were final and wrong, and an overload read `normal`.
- **Cause.** A rename was stored as a move of each neighborhood at the next interval, which is later than a move that begins with the open one. Three earlier patches had each corrected one order of commands.
- **Fix.** A feeder has dated names, and a site's entry only identifies the feeder. `State.ListSiteChanges` resolves the name of each interval, so every reader of a site gets it, and a rename commutes with moves and withdrawals. The patches are deleted.
  The finalization dates the names of earlier renames, and deletes their unsettled entries. I rejected a rule that withdraws the rename's entries at a move, because stored entries do not show which ones came from a rename.
- **Cost.** A new field of the feeder's record, at cluster version 6. `feeder rename` is refused until the finalization. A move that an earlier release has already undone stays so, because settled totals never change.
- **Test.** `TestRenamesCommuteWithMovesAndWithdrawals` and `TestFinalizationDatesTheRenamesOfVersion5` in `internal/center/ledger`, and `TestFeederRenameChangesNoSite` in `internal/operator/admin`.
