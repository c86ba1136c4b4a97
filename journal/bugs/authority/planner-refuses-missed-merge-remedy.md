# After a missed merge, the planner refused the prescribed rotation

- **Found by** the model that tested the center's fixes.
- **How it showed:** `roster rotate` of both neighborhoods failed with `under 90% of the meters have an epoch key`, unless it had `--archive`.
- **Cause:** the planner assumed that the overdue merge might still be signed after the rotation, which would have spent its keys.
- **Fix:** a lack of keys for an overdue move no longer blocks a new proposal.
- **Cost:** if that move was in fact unsigned, the authority refuses it, and it is planned again.
- **Test:** `TestPlannerPassesTheRotationThatCarriesAMissedMerge` in `internal/authority`.
