# `verify` refused power factors that pandas had loaded

- **Found by** the model that tested the clients.
- **Symptom.** "power_factor is 0.9409000000000001, expected 0.9409", for 30% of the rows.
- **Cause.** The float parser of `read_json` can be off in the last digit, and the comparison was exact.
- **Fix.** It allows 1e-12. The value has four decimals.
- **Cost.** None.
- **Test.** `TestVerifyAcceptsWhatADatabaseAndPandasChange`.
