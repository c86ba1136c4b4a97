# A missed reset after a missed epoch blocked each renewal

- **Found by** the model that tested rosters. The fourth release has it.
- **How it showed:** every renewal needed the exception `stale-key` for keys that no meter had used, so none uploaded another. After the expiry, totals stayed `no_roster`.
- **Cause:** a reset builds on the archive's version, because the center's may be forged. The archive then kept every earlier epoch as applied, even if the reset was missed too.
- **Fix:** the reset still avoids those keys, but archives as used only what the center's version shows. Any other proposal does the same, and 30 days after a signature its keys count as used anyway.
- **Test:** `TestMissedResetMarksNoKeyOfAMissedEpochAsUsed` in `internal/authority` failed without the fix.
