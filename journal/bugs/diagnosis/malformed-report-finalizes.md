# A malformed report made an earlier, correct total undecodable

- **Found by** the model that tested the guards.
- **Symptom:** A total that waited for holders became final 0.1 s after the next close.
- **Cause:** The leader gave a total up if it included any meter that was quarantined, for whatever interval.
- **Fix:** It does so only if a report of that total has failed a test.
- **Wrong guess:** the first test left 43 responses, so no decryption was tried, and it passed without the fix. It now leaves 44.
- **Test:** `TestMalformedReportMakesNoEarlierTotalUndecodable`
