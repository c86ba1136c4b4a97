# A deputy signed with an outdated archive

- **Found by** the model that tested rosters.
- **How it showed:** the chains forked, and neither archive could sign the next renewal.
- **Cause:** only the neighborhoods of the proposal were compared with the center.
- **Fix:** each proposal states the center's version of every neighborhood, and the archive's head caches its own.
- **Cost:** about 8 bytes a neighborhood in each. The first review after the upgrade reads every record. A forged roster blocks every proposal but a reset.
- **Test:** `TestArchiveThatLacksAnyAppliedRosterSignsNothing` in `internal/authority`.
