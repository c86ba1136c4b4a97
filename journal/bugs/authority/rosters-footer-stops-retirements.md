# A footer below an export stopped every retirement

- **Found by** the model that tested rosters.
- **How it showed:** `roster sync` warned and retired no meter in any neighborhood if the export ended with `Completion time: ...`, `(220 row(s) affected)`, `220 record(s) selected.` or `Total: 220`, or had the rules of `mysql -t`. The release retired them.
- **Cause:** the reader knew three spellings of such a line. It took any other for an unknown meter without a neighborhood, and since a recent fix such a row stops all retirements.
- **Fix:** the reader skips those rules, row counts, and lines of one cell with a caption, a colon and a number. Any other line of one cell still stops the retirements, because it can be a truncated row or one with another separator.
- **Cost:** a footer of yet another form, such as `Total,220`, must still be removed. The warning names its row.
- **Test:** `TestFooterOfDatabaseClientIsNoRow` in `internal/platform/table`.
