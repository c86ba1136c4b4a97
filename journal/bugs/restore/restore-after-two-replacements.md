# After a restore, `node replace` advised using `node replace`

- **Found by** the model that tested the operator's tools.
- **How it showed:** a fog node was replaced twice, and a restore undid both. Repeating the first replacement was refused with "to change a substation's machine, use fogsum node replace".
- **Cause:** the refusal is right, because the deployment directory has retired the first successor, and has the second. Only its remedy was written for `node add`.
- **Fix:** the error and the manual name the remedy: one replacement, with the latest addresses.
- **Cost:** none.
- **Test:** `TestConflictWithASuccessorNamesAWorkingRemedy` in `internal/operator/admin`, which fails without the fix, and `scenarios/finds/restore-after-two-replacements.py`.
