# An imported withheld row lost its missing meters

**Found by** the model that tested the API. The row had no `missing_meters` after a restore.

**Cause.** The import rebuilt the slots only of published outcomes.

**Fix.** It derives them from `missing_meters`, if the result matches the signed counts.

**Cost.** None.

**Test.** `TestImportKeepsTheMissingMeters` in `internal/center/ledger`.
