# Behind a transaction pooler, the export started only once

- **Found by** the model that tested the libraries.
- **Symptom.** Each later start failed with "prepared statement already exists".
- **Cause.** Named statements stayed in the pooled session.
- **Fix.** The export uses only the unnamed statement. It also encodes meter lists itself, because an encoding error of pgx would have logged them.
- **Cost.** The server parses each statement again, once for each batch.
- **Test.** `TestExportLeavesNoPreparedStatement`.
