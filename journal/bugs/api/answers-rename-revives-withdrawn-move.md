# A feeder's rename kept a withdrawn move in force

- **Found by** the model that tested answers.
- **Symptom.** A move, a rename of its destination and the withdrawal of the move left the neighborhood on the destination for good.
- **Cause.** The rename had given the neighborhood a second entry, as in [move-after-feeder-rename-is-undone](move-after-feeder-rename-is-undone.md).
- **Fix.** The same: a rename adds no entry.
- **Cost.** That of the other entry.
- **Test.** `TestRenamesCommuteWithMovesAndWithdrawals` in `internal/center/ledger`.
