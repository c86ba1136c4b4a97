# A database's `NULL` became a permanent ID

- **Found by** the project's list of known bugs.
- **How it showed:** five rows with `NULL` or `\N` as their neighborhood created it, and moved those meters.
- **Cause:** only an empty cell counted as missing.
- **Fix:** those spellings are empty cells in the files of meters, keys and substations. Words that can also be names, such as `None` and `NA`, are refused only as new IDs.
- **Cost:** an existing ID `NULL` must be renamed.
- **Test:** `TestMissingValueBecomesNoID` in `internal/authority`.
