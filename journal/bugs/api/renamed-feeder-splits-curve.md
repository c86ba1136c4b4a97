# The curve of a renamed feeder lacked the peak that its tile named

- **Found by** the model that tested the dashboard in a browser.
- **Symptom.** The curve began with the rename, and said that no meter was enrolled before it.
- **Cause.** The parameter `feeder` compared the name of each interval, while `/v1/feeders` joined the names.
- **Fix.** Any name of a feeder selects its whole history, as that of a neighborhood does. The fix is in the API, so exports get it too. Rows keep the name of their interval.
- **Cost.** A query by one name of a renamed feeder returns more rows than before.
- **Test.** `TestEveryNameOfAFeederSelectsItsWholeHistory` in `internal/center/api`, and `TestDashboardAgreesWithTheTotals` in `operationstest`.
