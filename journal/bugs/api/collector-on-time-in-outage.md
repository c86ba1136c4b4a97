# A mesh whose fog nodes were down read "on time"

- **Found by** an earlier trial of the dashboard (K25, and the slowest total of K26).
- **Symptom.** With its three fog nodes paused for 56 s, a mesh with 9 overdue totals read "on time", then had no row, and then read "close".
  A late collector's slowest total always equalled the deadline.
- **Cause.** The state came only from the leader's measurements. A leader that is down sends none, and one that runs measures each interval once, at the deadline.
- **Fix.** For an interval without a measurement, the center takes the time of the mesh's last total from the ledger, or the present if one is overdue. If that is
  past the deadline, the interval is late for the collectors of the previous measurement. The same time extends an incomplete measurement.
- **Cost.** One ledger read for each neighborhood of such a mesh and interval. The ledger does not say which collector delayed a total, so two late collectors of
  a mesh show the same time. Measurements are kept in memory, so after a restart of every center node a mesh has no row until its leader measures again.
- **Test.** `TestCollectorsAreLateWhileAndAfterTheirFogNodesAreDown` and `TestSlowestTotalContinuesPastTheDeadline` in `internal/center/service`.
