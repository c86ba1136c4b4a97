# The first of two tariff classes won

- **Found by** the model that tested files from real utilities.
- **How it showed:** ten meters with two rows were relabelled by the order of the rows, without a report.
- **Cause:** merging two rows compared only the site and the key. An invalid phase in one of them also made the meter three-phase.
- **Fix:** two classes count as none, and both rows are reported. The rest of the row applies, so that a label keeps no new meter out of the totals.
- **Cost:** none.
- **Test:** `TestRepeatedRowsGiveOneLabelInAnyOrder` in `internal/operator/inventory`.
