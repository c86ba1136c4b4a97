# One malformed row failed a sync, or retired meters

- **Found by** the model that tested the operator's tools, and the model that tested files from real utilities.
- **How it showed:** an unquoted comma failed the whole sync. Two stray quotes made one cell of several rows, whose meters were retired. So was the meter of a row with a mistyped ID and no neighborhood.
- **Cause:** the table reader failed before the row could be set aside, and took any quoted line break for text.
- **Fix:** an export's malformed rows are reported, and stop the retirements of the neighborhoods that they name, or of all. In any file, a cell whose lines look like rows is an error.
- **Cost:** after a stray quote, no meter is retired until it is corrected. A real cell of several lines, two of which have a separator without a space for each column, is refused.
- **Test:** `TestMalformedRowFailsNoSyncAndRetiresNoHome` in `internal/authority`.
