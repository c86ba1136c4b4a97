# `fogsum verify` accepted a CSV file whose altered rows lay above the header

- **Found by** the model that tested the API.
- **Symptom.** Exit 0 for a file sorted together with its header, for two joined exports, and for altered rows followed
  by a note that held the true export with another separator.
- **Cause.** Package `table` picks the best header among 50 rows and four separators, and skips what precedes it as a title.
- **Fix.** `export.ReadTotals`, which `backup import` also uses, refuses a line above the header that has more than six
  values under all separators together, or a cell `total_wh` or `published`. Requiring the header in row 1 would have
  refused true exports with a title.
- **Cost.** A title line with seven or more values is refused, with its row number.
- **Test.** `TestVerifyRefusesRowsAboveTheHeader` in `internal/center/api/export`.
