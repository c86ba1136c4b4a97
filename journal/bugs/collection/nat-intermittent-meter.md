# Behind a NAT, a meter with an intermittent fault was never found

- **Found by** the model that tested the guards.
- **Symptom:** 4 of 4 wrong reports made their totals `undecodable`.
- **Cause:** The meter was unreachable when the decryption failed. Its next, correct report replaced the wrong one, passed and cleared it.
- **Fix:** The meter is told to poll. Its report in the failed total is kept and tested first.
- **Cost:** the polls of [the related fix](../diagnosis/nat-diagnosis-omits-healthy.md).
- **Test:** `TestIntermittentFaultBehindANATCostsOneTotal`
