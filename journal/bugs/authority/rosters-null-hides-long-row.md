# A final `NULL` hid an unquoted comma

- **Found by** the model that tested rosters.
- **How it showed:** the row `elm-1,elm,Mill Lane, rear,home,NULL` under five columns gave its meter the class `rear`, and the sync planned to end the subtotals. The release refused it.
- **Cause:** the reader emptied `NULL` before it counted the fields, so the surplus looked like a trailing separator.
- **Fix:** it counts first.
- **Cost:** none.
- **Test:** `TestSurplusNullIsNoTrailingSeparator` in `internal/platform/table`.
