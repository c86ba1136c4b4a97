# Putting a day file back repeated late rows that had been moved away

- **Found by** the model that tested the clients. The [refill of overwritten files](overwritten-day-file-loses-rows.md) caused it.
- **Symptom.** A day's second file was moved while the export ran, and the first was put back at a later stop. The second's rows were exported again.
- **Cause.** Only a start or a new row of that day recorded a move, so it looked like an overwrite.
- **Fix.** The export also records moves after each batch, and when it stops.
- **Cost.** One `stat` for each day file and batch.
- **Tests.** `TestReturnOfADayFileRepeatsNoRowThatWasMovedDuringTheExport` in `internal/center/api/export`, and the script `put-back-repeats-late-rows`.
