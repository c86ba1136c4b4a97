# A checkpoint of version 1 could end a healthy meter's readings

- **Found by** the third model that tested the input fixes.
- **Symptom.** A meter had been replaced, and its last sample before the upgrade followed a gap. All later readings were refused.
- **Cause.** Version 1 keeps an idle register's peak, and forgets at a gap that its suspicion has ended. The new rules read that as suspect until it rises.
- **Fix.** The conversion ends the suspicion unless the latest sample was a fault.
- **Cost.** None.
- **Test.** `TestIdleRegisterOfVersion1IsSuspectOnlyAtAFault` in `internal/operator/meterinput`, which fails without the fix.
