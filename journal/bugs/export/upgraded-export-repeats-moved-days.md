# After an upgrade, deleting the cursor exported moved days again

- **Found by** the model that tested the clients.
- **Symptom.** All rows of the files that had been moved away under the last release were written again.
- **Cause.** Those days have no index, and only `cursor.json` recorded them.
- **Fix.** The migration records them in `index-upgrade.json`.
- **Cost.** One more file in an upgraded archive.
- **Test.** "no cursor after the upgrade" of `TestContinuousExportRepeatsNoRowOfAMovedFile` in `internal/center/api/export`, which fails without the fix.
