# A valid segment under another's name made published totals pending

- **Found by** the model that made the [independent check of history](../../independent-check-history.md).
- **How it showed:** With one file copied over another, the node answered with status 200 and four `pending` rows, until its next scrub.
- **Cause:** Every block's checksum was right, and only the scrub compared the records with the name.
- **Fix:** The file states its digest in a table property, which each open compares. Pebble reads that block anyway.
- **Test:** `TestFileOfAnotherSegmentIsDamaged` in `internal/center/segment`.
