# The export truncated a day file that was put back after a crash

- **Found by** the model that tested the clients.
- **Symptom.** The export was killed while it appended late rows, the day's first file was put back, and an fsync failed at the next start. 9 of 16 rows were lost.
- **Cause.** Recovery rewrote, in place, the excess of whichever file had the day's name. The rows counted as moved, so it did not fetch them again.
- **Fix.** It rewrites only the file of the interrupted append's link. Any other is replaced atomically.
- **Unchanged.** Rows that were once moved are not fetched again if the user later cuts them from the returned file. Forgetting their move would repeat them when the user swaps two files of a day.
- **Tests.** `TestRestartAfterAKillTruncatesNoFileThatWasPutBack` in `internal/center/api/export`, and the script `put-back-file-truncated`.
