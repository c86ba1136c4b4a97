# `fogsum verify` accepted forged page indexes and Bloom filters

- **Found by** the model that fixed the exports, from the Parquet specification.
- **Symptom.** Exit 0 for a file with an altered column index, offset index, page header or Bloom filter. A reader with a filter skips pages by those, so it can miss rows.
- **Cause.** Only the statistics of whole column chunks were checked.
- **Fix.** Each value must be in its Bloom filter. The page headers are walked, and both indexes and each header's bounds must describe the actual pages.
- **Checked against true files.** 18,000 rows, saved again by PyArrow (both page versions, with and without indexes) and Polars. The first version refused Polars, which counts an empty list
  differently, so a list's null count is not compared. With `data_page_size=2000`, Polars states 793,800 nulls for a column of 18,000 rows. That file is refused, as before, with both counts.
- **Cost.** Each column is read once more.
- **Test.** `TestVerifyRefusesAlteredParquetIndexes` in `internal/center/api/export`. All four of its cases fail without the fix.
