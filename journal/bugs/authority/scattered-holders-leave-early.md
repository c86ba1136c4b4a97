# Holders that a merge had scattered could all be retired

- **Found by** the model that reviewed the [chain](../../roster-chain-review.md).
- **How it showed:** by reading: after an excepted move into many neighborhoods, no rule counted the source's holders.
- **Cause:** a destination inherited a committee only if it got enough holders to expose it alone.
- **Fix:** the rule `holders` also counts the retired holders of each committee that a leaving meter had in its former neighborhood, wherever they are now.
- **Cost:** a review loads those holders' neighborhoods.
- **Test:** `TestHoldersThatAMergeHasScatteredStillCount` in `internal/authority`. `TestBackfillOfAClosureIsADraw` covers a rule that the same review found untested.
