# An archive took no `--rosters`

- **Found by** the model that tested restores again, after the release.
- **Symptom.** A roster that was applied while the archive was down could not be restored, so every total under it was lost.
- **Cause.** The flag was refused on the assumption that an archive has every roster.
- **Fix.** Any source takes it, also with `--until`.
- **Tests.** `TestArchiveWithoutItsEndIsRefusedUntilTheOperatorAcceptsIt`.
