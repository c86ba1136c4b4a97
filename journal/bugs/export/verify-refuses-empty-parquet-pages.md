# `fogsum verify` refused true Parquet files with empty pages

- **Found by** the model that tested the fixes of input files.
- **How it showed:** "nil pointer dereference" for an export that PyArrow had saved with small pages of version 2.
- **Cause:** PyArrow writes pages without values for a list column. parquet-go 0.32.1 read their absent levels.
- **Fix:** parquet-go 0.34.3. All 16 combinations of page version, index and page size now verify; 4 had failed.
- **Still refused:** two kinds of files of Polars 1.44, whose metadata is false. With a small `data_page_size`, it multiplies a null count by the number of pages: 69,120 for 1,152.
  With only null counts as statistics, its column index does not describe its pages. DuckDB, PyArrow and Polars still answered the filters and counts that were tried, but
  [a reader may trust either](verify-ignores-parquet-indexes.md). With its default settings a file of 144,000 rows verifies, and so does each with `statistics=False`.
- **Test:** `TestVerifyAcceptsEmptyPagesOfAList` in `internal/center/api/export`, which fails with the earlier version.
