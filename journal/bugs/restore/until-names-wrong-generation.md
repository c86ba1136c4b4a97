# `--until` silently took another generation's entry

- **Found by** the model that tested restores.
- **Symptom.** After two restores from one snapshot, an index of the first restored the second.
- **Cause.** Each restored log began at its snapshot's index plus a constant.
- **Fix.** It begins above every index of the archive. Two restores of a backup file, and those of earlier releases, can still overlap, so a shared index is refused until it is passed as `GENERATION:INDEX`.
- **Rejected.** An index from the clock: two restores of a restored center would still collide, and indexes would have 15 digits.
- **Tests.** `TestAnIndexNamesOneState`.
