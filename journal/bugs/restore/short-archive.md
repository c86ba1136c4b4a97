# An archive that had lost its end passed for an older one

- **Found by** the model that checked restores and upgrades.
- **Symptom.** With its newest log file truncated or missing, a restore lost confirmed changes without an error.
- **Cause.** Every prefix of a log is valid.
- **Fix.** After each fsync the archive overwrites a small file, `end`, with the index that it reports. A restore and `backup list` fail if the log is shorter, and name the `--until` that accepts it. The file needs no fsync, because an older or torn record only shows less.
- **Limit.** An archive that is older as a whole, or of an earlier release, has no such record.
- **Cost.** One small write for each batch. A copy of a running archive is refused if `end` was copied after the log, which `rsync` does not do.
- **Tests.** `TestArchiveWithoutItsEndIsRefusedUntilTheOperatorAcceptsIt`.
