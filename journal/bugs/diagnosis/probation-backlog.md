# A quarantined meter's untested reports spoiled provisional totals

- **Found by** the model that tested the guards.
- **Symptom:** 3 of 3 late totals became `undecodable` after the meter was repaired.
- **Cause:** A test of its newest report released all its stored reports.
- **Fix:** Verdicts are kept by slot and interval. Each total requires a test of its own reports of meters on probation before its seal.
  An untested report still joins a total that is sealed after the probation has ended.
- **Cost:** one pass for each late total that has a report of a meter on probation.
- **Test:** `TestWrongReportsOfAQuarantinedMeterJoinNoLateTotal`
