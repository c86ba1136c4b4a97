# Wrong center clocks and one meter that shared them expired future totals

- **Found by** the model that tested the center.
- **How it showed:** with the center and 1 of 10 meters 3,000 intervals ahead, and repeated fog failovers, totals were signed as `expired` before they had begun.
- **Cause:** every count of a minority added 2 to `PassedBefore`, also a changed or repeated one.
- **Fix:** a minority has its own counter. It adds 1, only for an interval above all that a minority has reported, and starts again whenever the majority advances. Roster changes look only at the majority's value.
- **Cost:** two fields in a group's record. The counter does not catch up after an outage, so the totals of a neighborhood in which at most half of the meters report can expire later than before, unless the other neighborhoods pass them.
- **Test:** `TestMinorityAdvancesTheExpiryByOneForEachNewInterval` and `TestMinorityWithAWrongClockDoesNotOutrunTheMajority` in `internal/center/ledger`.
