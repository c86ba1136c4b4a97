# A change that preceded two others bypassed `size` and `peers` between them

- **Found by** the model that tested rosters. The fourth release has it.
- **How it showed:** without an exception, 48 meters were enrolled for 40 days, or 122 of which 60 were established.
- **Cause:** the rules saw only the membership at the change's own time, and the final one.
- **Fix:** they check the membership after each scheduled change.
- **Test:** `TestPrecedingChangePassesSizeAndPeersBetweenScheduledChanges` in `internal/authority` failed without the fix.
