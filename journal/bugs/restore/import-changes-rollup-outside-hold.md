# An import changed a final roll-up outside the hold

- **Found by** the model that tested the clients.
- **Symptom.** A feeder's final sum went from 2,841 to 4,295 Wh when an import moved a neighborhood to it.
- **Cause.** The imported site lasted until the neighborhood's next outcome, which a dropout put after the hold. A dismissed hold could change sites too. Roll-ups wait only for an open hold.
- **Fix.** An import changes sites only within an open hold, and later ones only while nothing has settled since.
- **Second round.** The model that tested the fix reopened a dismissed hold with a second restore. A new hold now begins where the last one ended.
- **Third round.** The first version changed no site after a dismissal, which `TestCenterGrowthColdStartAndRestoreFromTheContinuousExport` caught in CI. A feeder or substation that no other neighborhood has had has no final roll-up, so it is imported.
- **Cost.** A row that is imported after `backup dismiss` has the backup's site if its own would join another neighborhood's. The alternative was that no roll-up of those intervals ever becomes final.
- **Test.** `TestImportChangesNoSiteOutsideAnOpenHold` in `internal/center/ledger`, which fails without the fix.
