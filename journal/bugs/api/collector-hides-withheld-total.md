# A collector read `on_time` while its totals were withheld or late

- **Found by** the models that tested as a user and in a browser.
- **Symptom.** With a second neighborhood on the mesh, a collector was `on_time` beside withheld and late totals. Alone, it had 0 reports although most meters reported, and 42 of 12 after a backlog.
  After a restart of the center during an outage of the fog, no mesh was listed.
- **Cause.** The leader looked for unpublished totals only among those that are not suspended, and counted the reports of any interval. The center believed a measurement without reading the totals, ignored a final withheld total, and substituted nothing without an earlier measurement.
- **Fix.** The leader includes suspended totals, and counts the reports of the measured interval in its totals. The center always reads the mesh's totals. If one is late or withheld and the leader blames no collector, it counts for all, or for one row without a prefix.
  The leader's flag alone would miss a neighborhood of which it has heard no meter, and a total that an earlier leader settled.
- **Cost.** A listing of collectors reads up to five outcomes of each neighborhood, where it read them only for meshes in trouble. After a change of leader, the count lacks the reports of the totals that the previous one settled.
- **Test.** `TestCollectorsAreNoHealthierThanTheTotalsOfTheirMesh` in `internal/center/service`, `TestMeasurementHasTheReportsOfAWithheldTotal` in `internal/fog/node`, and `TestDashboardAgreesWithTheTotals` in `operationstest`, which uses a browser.
