# The phase `B` meant another conductor in a small file

- **Found by** the model that tested files from real utilities.
- **How it showed:** a swap on the blue phase of R, Y and B was counted under yellow. One stray `A` relabelled every blue meter, and `S`, `T`, `U`, `1` and `3` had the same fault.
- **Cause:** each file's naming was inferred from its own rows, and nothing remembered it.
- **Fix:** the first file that shows the naming sets it, and the planner stores it beside the queue. Other rows can then only make a cell ambiguous, which is refused, or in a sync ignored. Refusing every bare `B` was rejected, because it is the commonest spelling of the second phase.
- **Cost:** a deployment of `2c35205d` has no stored naming until its next sync, and neither has a second queue directory.
- **Test:** `TestPhaseLetterKeepsItsMeaningAcrossFiles` in `internal/operator/inventory`, and `TestPhaseLetterNeedsTheStoredNaming` in `internal/authority`.
