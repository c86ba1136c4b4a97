# A query of a segment that was damaged on every node got no error message

- **Found by** the model that made the [independent check of history](../../independent-check-history.md).
- **How it showed:** `fogsum totals` said `export is incomplete after 0 bytes: stream error`. The manual promises the file's name, without which nobody can repair it.
- **Cause:** Status 200 was sent before the read. Reads of meter lists also gave status 500 for the same failure.
- **Fix:** A request that needs a segment which is known to be damaged sends its status with its first bytes. The request that discovers the damage, and a long response, are still aborted.
- **Test:** `TestSegmentThatIsDamagedEverywhereIsNamedAndCopiedToOneNode` and `TestMeterListsNameADamagedSegmentOfRosters` in `internal/center`.
