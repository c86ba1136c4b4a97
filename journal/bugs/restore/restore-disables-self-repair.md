# A restored center never replaced the replicas of a mesh whose totals it had imported

- **Found by** the model that checked histories.
- **Symptom.** With a backup from before the mesh's first report and three failed replicas, it published nothing.
- **Cause.** Self-repair skips a mesh that has never reported, and an import did not count as a report.
- **Fix.** From cluster version 6 on, an imported published total of an interval that the restore holds does. At first every import counted, which failed `TestRetention`: progress also lets the retention delete.
- **Tests.** `TestImportedTotalShowsThatItsMetersHaveReported`.
