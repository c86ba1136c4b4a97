# After a missed merge, the authority refused the whole fleet's renewal

- **Found by** the model that tested recovery.
- **How it showed:** `under 90% of the meters have an epoch key: 10 of 20`, for a renewal that the planner had passed.
- **Cause:** the operator lists the merged meters, with their keys, in their old neighborhood. The authority looked only in the new one's entry.
- **Fix:** it also looks in the entries of the linked neighborhoods.
- **Cost:** none known.
- **Test:** `TestMissedMoveIsCarriedOnlyWithBothSides` in `internal/authority`.
