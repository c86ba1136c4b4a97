# A removal skipped the rules if its key was scheduled to join under another ID

- **Found by** the model that tested rosters. The fourth release has it.
- **How it showed:** 7 holders were scheduled to change their IDs on day 18. The authority then signed the immediate retirement of the old IDs without an exception, so they left for 18 days and returned as established meters.
- **Cause:** a key among the final members did not count as leaving, although an amendment removes a meter by its ID until then.
- **Fix:** such a removal is refused, and names `--cancel-scheduled`, with which every rule sees it.
- **Rejected:** counting the key as leaving. The registry has one enrollment for it here, and could not record both the gap and the return.
- **Test:** `TestNoKeyLeavesUntilItsScheduledJoinUnderAnotherID` in `internal/authority` failed without the fix.
