# `fogsum verify` accepted a forged row inside a CSV note

- **Found by** the model that tested the clients. A second reading found the variant with a space.
- **Symptom.** Exit 0 for a file in which Python's `csv` read a row with `total_wh` 999999.
- **Cause.** Other readers end a row at a lone carriage return, and take a quote after a space for text. Package `table` did neither, so it read the row as a note.
- **Fix.** `table` ends a row at a lone carriage return in every file. For exports it also refuses a space before an opening quote.
- **Cost.** In a file with CR CR LF line ends, error messages count each line twice, as a spreadsheet does.
- **Test.** `TestVerifyRefusesARowInsideANote` in `internal/center/api/export`.
