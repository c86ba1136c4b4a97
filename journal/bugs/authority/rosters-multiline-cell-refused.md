# An address of two lines was taken for joined rows

- **Found by** the model that tested rosters.
- **How it showed:** `roster change` refused a valid file with a line break in an ignored cell that other columns follow. `roster sync` did not add that meter, and retired none. The release read the file.
- **Cause:** `checkJoinedRows` counted the separators of the whole record on each line, so the columns before and after the cell made each of its two lines look like a row.
- **Fix:** a record without surplus fields counts as joined rows only if the text from that cell on holds a row's worth of separators inside its quotes.
- **Cost:** none.
- **Test:** `TestCellOfTwoLinesIsNotTakenForJoinedRows` in `internal/platform/table`.
