# Up to 12 holders of a backfill could retire without an exception

- **Found by** the model that tested rosters.
- **How it showed:** after a missed file, a new epoch retired 15 meters and carried the scheduled removal of 6 more. 11 of its backfill's 64 holders left within 2 days.
- **Cause:** only the meters that leave at once shared the newcomers' 6 seats.
- **Fix:** so does every meter that is not among the final members.
- **Test:** `TestBackfillLimitsTheSeatsOfMetersWhoseRemovalIsCarried` in `internal/authority` failed without the fix.
