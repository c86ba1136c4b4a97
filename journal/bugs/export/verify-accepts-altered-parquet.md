# `fogsum verify` accepted a Parquet file in which other readers saw altered totals

- **Found by** the model that tested the API.
- **Symptom.** Exit 0 with a second column `total_wh`, or with `total_wh` declared as DECIMAL(18,1). DuckDB summed
  2,999,997 and 563.4 instead of 5,634.
- **Cause.** Only the columns' names were checked. Package `parquet` reads the last column of a name, and converts types with loss.
- **Fix.** `export.ReadTotals`, which `backup import` also uses, refuses a repeated column, other nesting and contradictory
  type annotations. In a column whose type is not the export's, every value must convert exactly. Requiring the export's own
  types would have refused true files, because pandas saves an integer column with nulls as DOUBLE.
- **Cost.** A column of another type is read twice. Text without the STRING annotation, DECIMAL numbers, and lists whose
  element is not named `element` are refused even if their values are true.
- **Test.** `TestVerifyAcceptsOnlyLosslessParquetColumns` in `internal/center/api/export`.
