# `fogsum verify` accepted an altered `final`, `coverage_percent` or key

- **Found by** the model that tested the API.
- **Symptom.** Exit 0 with `final` false on a signed row, with `coverage_percent` 0, or with the key `totalwh`. Each takes a total out of another reader's result.
- **Cause.** `client.Total` cannot tell false or 0 from an absent field, and JSON keys matched regardless of case and `_`.
- **Fix.** The readers derive the two fields only if they are absent or null, and `client.VerifyCompleteTotal` always checks them, as well as an unsigned row's times.
  A client with `Config.Deployment` uses it too. JSON keys, and `status` and `reason` in CSV, match exactly.
- **What remains.** A deleted `final` is accepted, because a day file that spans an upgrade has such rows. `client.VerifyTotal` still takes zero for
  absent, because programs pass it the rows of such files.
- **Cost.** A file whose keys were put in upper case is refused.
- **Test.** `TestVerifyRefusesAlteredDerivedFields` and `TestVerifyRejectsAlteredRows` in `internal/center/api/export`.
