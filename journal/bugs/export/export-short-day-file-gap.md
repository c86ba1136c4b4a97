# The export left a gap in a day file that was shorter than its synced size

- **Found by** the model that tested files.
- **Symptom.** The export resumed from a copy of its directory, in which `cursor.json` was newer than the day file. It lacked 2 of 9 outcomes, without a warning.
- **Cause.** A smaller size was treated like a larger one, and the recorded size was overwritten. Only a day that got a new row was examined.
- **Fix.** At each start the export compares every day file with its recorded size, and before each append that day's. It reads the feed again if a file
  is shorter, or if both the file and its index are absent, as in a copy that began before the day did.
- **Cost.** Each start reads the index of every day file that is present.
- **Test.** `TestContinuousExportRefillsAShortFile` in `internal/center/api/export`.
