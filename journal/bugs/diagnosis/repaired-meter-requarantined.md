# A wrong report in a provisional total kept a repaired meter out

- **Found by** the model that tested the guards.
- **Symptom:** The meter was missing from 8 of 8 totals after its repair.
- **Cause:** Each release submitted the old report again, whose failure quarantined the meter. A retry of an old malformed report did the same.
- **Fix:** A failed report keeps its verdict, and only a meter's newest verdict starts or ends its quarantine.
- **Test:** `TestWrongReportInAProvisionalTotalKeepsNoRepairedMeterOut`
