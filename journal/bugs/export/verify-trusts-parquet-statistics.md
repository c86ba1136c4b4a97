# `fogsum verify` accepted a Parquet file whose statistics were altered

- **Found by** the second reading of the fix for altered Parquet columns.
- **Symptom.** With the minimum and maximum of `total_wh` in the footer set to 999999, `verify` exited 0, and DuckDB's `ORDER BY` returned 1,000,156 for a total of 1,500.
- **Cause.** `verify` read only the values. DuckDB trusts the statistics, and sorts a column as small offsets from its minimum.
- **Fix.** Each value must lie within the statistics of its column chunk, and the count of nulls must agree.
- **What remains.** Page indexes and Bloom filters are not checked. Altered ones could make a filtering reader skip rows, which was not tried.
- **Cost.** Every column is read twice.
- **Test.** `TestVerifyRefusesAlteredParquetStatistics` in `internal/center/api/export`.
