# A restore gave final rows another name of their feeder

- **Found by** the model that tested restores, in the fix of [move-after-feeder-rename-is-undone](move-after-feeder-rename-is-undone.md).
- **Symptom.** If a restore had lost a rename, and the feeder had dated names, each returned total got the name that the restored state had for its interval.
- **Cause.** I had resolved the name of a copy like that of a move, on the wrong guess that any name of the same feeder would do. A final row must not change.
- **Fix.** An import dates the copy's name for its interval, with the feeder, so the other neighborhoods have it too. It does not if another total of that interval has already been published under the restored name.
- **Cost.** The first such import of each feeder and interval reads the sites of all neighborhoods.
- **Test.** `TestImportedTotalsKeepTheFeederNamesOfLostRenames` in `internal/center/ledger`.
