# Too early a `--stopped-at` gave a total a second outcome

**Found by** a reading of the limits in docs/promises.md (K10), and the model that tested recovery. Published totals read `withheld`, and were signed as such after 672 intervals.

**Cause.** The hold ended at a time that only the operator vouched for. A reset among the signed files also withheld the backup's frozen totals.

**Fix.** The first command of the restored center extends the hold to its own time, which comes from a majority of the clocks. Held intervals are [still published](drill-holds-provisional-totals.md), so an outage loses none. The hold is set before any roster is applied.

**Cost.** A dropout between the stop and the restart reads `restore_hold` instead of `withheld`.

**Test.** "a stop time that is too early gives no second outcome" in `testdata/restore.txt`, and `TestRestoredResetWithholdsNoFrozenTotal`, both in `internal/center/ledger`.
