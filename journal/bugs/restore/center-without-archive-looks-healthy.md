# The three losses of a center without an archive

- **Found by** the model that read the README's known issues.
- **Symptom.** The README listed a lost segment, forgotten quarantines and a total without any copy. A center without an archive had no finding and no alert.
- **Cause.** Each is data that only the center's disks had.
- **Fix.** The finding `no_archive` and the alert `FogsumArchiveMissing` report such a center. Each outcome copy has the diagnosis of its epoch, and a fog node returns its latest copies first, so that a leader has the quarantines before its next total. That needs cluster version 6. A segment that no backup has is at most a day old with daily backups, so a restore of the last complete backup gets its totals from the fog copies.
- **No fix exists** for a total whose copies at the center, in the archive and on the fog disks are all destroyed. Its meters have deleted their reports by then. Delaying that deletion until a majority has the copy only changes how many disks must fail.
- **Cost.** A copy grows by the diagnosis, in a neighborhood that has one. A quarantine that follows the last total is still found again.
- **Tests.** `TestBackupAndFogCopiesReturnLostSegmentsAndAQuarantine`, `TestLatestCopyReturnsTheQuarantine`, `TestCenterWithTotalsAndNoArchiveHasAFinding`.
