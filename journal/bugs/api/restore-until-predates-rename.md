# `--until` just after a rename of version 5 gave earlier final rows the new name

- **Found by** the model that tested restores.
- **Symptom.** After an upgrade and a restore to the rename's entry, the rows that were unsettled at that entry had the new name, although they preceded the rename.
- **Cause.** The restore finalizes the restored state, which dates the new name from its first unsettled interval. The imports then took that name.
- **Fix.** That of [restore-repeated-rename-alters-rows](restore-repeated-rename-alters-rows.md): an imported total keeps its own name.
- **Cost.** That of the other entry.
- **Test.** `TestImportedTotalsKeepTheFeederNamesOfLostRenames` in `internal/center/ledger` covers the import, but not this order of commands.
