# `fogsum verify` accepted a row that two files repeated

- **Found by** the models that tested the API and the clients.
- **Symptom.** `verify all.csv copy.csv` exited 0, although a sum over both files counts every total twice.
- **Cause.** Each file had its own index of rows.
- **Fix.** The files of one command share an index of the signed rows. An unsigned row may recur, because a later export has its outcome.
- **Cost.** Overlapping exports need one command each.
- **Test.** `TestVerifyRefusesASignedRowInTwoFiles` in `internal/center/api/export`.
