# On a congested link, the remedy was to retire healthy meters

- **Found by** an earlier trial of the dashboard (K26).
- **Symptom.** `explain` and the dashboard advised repairing and retiring the meters whose reports the link had not yet carried.
- **Cause.** The remedy depended only on the reason.
- **Fix.** `explain` names the collector that had not finished at the deadline, and gives the link's remedy alone. The remedies that `status` and the dashboard
  show once for many neighborhoods begin with the state of the collector.
- **What remains.** Only the last four intervals have measurements, so `explain` gives the general remedy for an older one.
- **Test.** `TestExplainBlamesNoMeterOnACongestedLink` in `internal/center/service`, and `TestBrowser` in `internal/center/api/dashboard`.
