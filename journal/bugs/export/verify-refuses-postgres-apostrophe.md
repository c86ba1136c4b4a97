# `verify` refused a copy from PostgreSQL if an ID began with an apostrophe

- **Found by** the model that tested answers and exports.
- **Symptom.** Each row of `'s-Gravenhage` failed.
- **Cause.** The reader removed any leading apostrophe as the marker of a CSV export.
- **Fix.** It removes one only before a character that the writer marks. An ID that begins with both, such as `'=`, stays ambiguous in such a copy.
- **Cost.** An apostrophe that a user has typed into a CSV file before any other ID now counts as part of it.
- **Test.** `TestVerifyAcceptsWhatADatabaseAndPandasChange`.
