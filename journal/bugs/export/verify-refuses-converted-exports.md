# `fogsum verify` refused true exports that DuckDB had rewritten

- **Found by** the models that tested the API and the clients.
- **Symptom.** JSON Lines was refused for times such as `2027-01-09 05:18:48+00`, and Parquet for notes, row numbers or an integer `coverage_percent`.
- **Cause.** Only the CSV reader accepted other forms of a time, and the columns of notes that the manual permits.
- **Fix.** All three readers share `table.ParseTime` or Parquet's timestamps, and `table.IsAnnotation`. A note must be a single value.
- **Test.** `TestVerifyAcceptsExportsThatDuckDBConverted` in `internal/center/api/export` converts each format to each.
