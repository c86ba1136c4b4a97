# The export wrote the day files that were moved away again

- **Found by** the model that tested files.
- **Symptom.** Every row of a moved day was repeated after a restore with no day file left, or after `cursor.json` was deleted.
  So it was if a late row had created a moved file again, or the moved file was not the oldest.
- **Cause.** The export inferred what had been moved from the oldest file that was present.
- **Fix.** Each day has an index with one bit for each exported row, which stays when the file is moved. A better inference from dates
  and `settled_at` was rejected: imported rows keep their old times, and nothing is left to infer from without the cursor.
- **Cost.** One more atomic write for each day in a batch, of 2 or 3 words for each neighborhood. `cursor.json` has format 3, and the first start
  reads every day file. Files that were moved before the upgrade have no index, and are still recognized by the oldest file at the upgrade.
- **Test.** `TestContinuousExportRepeatsNoRowOfAMovedFile` in `internal/center/api/export`.
