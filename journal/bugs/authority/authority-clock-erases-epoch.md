# One signing with the authority's clock ahead made all meters erase the epoch in force

- **Found by** the model that tested the operator's tools.
- **How it showed:** a renewal was signed 61 days ahead and applied. Every meter erased its keys, and the totals until the next rotation were lost.
- **Cause:** meters trust a roster's issue time, and nothing compared it with the center's time.
- **Fix:** the center refuses a roster that is issued over 24 intervals ahead. Once its clock is right, the authority abandons such a roster like one that missed its time.
- **Cost:** a center whose clock is over 24 intervals behind refuses new rosters. Entries of the archive's history that the wrong clock has aged out do not return.
- **Test:** `TestRosterFromTheFutureIsRefused` in `internal/center`, and `TestRostersOfAClockThatWasAheadAreAbandoned` in `internal/authority`.
