# One bit of a segment's footer stopped a node at every start

- **Found by** the model that tested the libraries.
- **Symptom.** `panic: pebble/table: unknown key schema` in the scrub of each start.
- **Cause.** The footer has no checksum. With one bit flipped it states a columnar format, for which `sstable.NewReader` panics. The test flipped one bit of every third byte.
- **Fix.** The one function that opens a table converts that panic to `ErrDamaged`, for nodes, the archive, backups and restores.
- **Cost.** None.
- **Tests.** `TestNoDamageGivesAWrongRecord` now flips every bit of the footer.
