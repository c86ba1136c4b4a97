# A renewal waited for a draw beyond the expiry

- **Found by** the model that tested rosters.
- **How it showed:** the review said that the signed rosters sufficed, 16 days before a gap.
- **Cause:** a renewal always waited for a permitted draw.
- **Fix:** it waits only if the roster outlasts that draw by 10 days, and the review names the period. Otherwise it violates `draws`. `roster supersede` now also proposes the renewals of thin committees.
- **Cost:** such a proposal needs an exception or `--omit`.
- **Test:** `TestRenewalWaitsForADrawOnlyIfTheRosterOutlastsThat` in `internal/authority`.
