# An archive without a lost segment read "current"

- **Found by** the model that fixed [archive-full-disk-reports-current](archive-full-disk-reports-current.md), by reading.
- **Symptom.** An archive that went on without a segment, or could not replace a damaged one, said so only in its log.
- **Cause.** Its report had only the index of the log.
- **Fix.** It reports the number of missing segments after each repair. `status` then reads `INCOMPLETE`, with the finding `archive_incomplete` and an alert.
- **Cost.** One field in `ArchiveProgress`.
- **Tests.** `TestArchiveThatLacksASegmentIsAFinding`.
