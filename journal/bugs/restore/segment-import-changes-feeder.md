# Totals from later segments got the backup's feeder

- **Found by** the model that tested restores.
- **Symptom.** After a restore with `--segments`, 3 to 5 final rows had the feeder from before a change, and the fog nodes' right copies were skipped.
- **Cause.** A segment had no sites, so an import kept those of the backup.
- **Fix.** From cluster version 6 on, a segment stores the name, feeder and substation of each outcome. For an earlier one, the restore computes the summary with its own sites, and skips the neighborhoods on each feeder or substation whose sums differ. Fog copies return those, and the warning names the steps for older ones.
- **Wrong guess.** The first version read the sites during the scan of the outcomes. A file has one iterator, so the scan ended after one record.
- **Limit.** An earlier segment shows no rename, and cannot be compared if the restore lacks one of its neighborhoods.
- **Cost.** One record for each neighborhood in a segment, and a second pass over an earlier segment in a restore.
- **Tests.** `TestSegmentImportGivesNoOutcomeAnotherSite`, `TestDigestIsStable`.
