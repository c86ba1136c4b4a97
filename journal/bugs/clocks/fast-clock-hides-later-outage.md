# Counts that a fast center had stored turned a later outage into `withheld`

- **Found by** the model that tested the center.
- **How it showed:** after the correction, an outage of all replicas read `withheld` with no report, and `/v1/overdue` was empty.
- **Cause:** a new leader without a sample of the meters' clocks had counted future intervals, and the ledger kept those counts. [future-counts-read-withheld](future-counts-read-withheld.md) hid them only until the withholding time.
- **Fix:** the exchange that lowers the open interval deletes the counts from there on. Deleting had failed before, because a step back to a wrong time looks the same. The meters' time now tells them apart, and so does a group's own progress.
  The same step lowers a future `ReplicaSince` and `FormerThrough`, which blocked a drain.
- **Cost:** one pass over the groups at a correction. It needs cluster version 6.
- **Test:** `TestCountsOfFutureIntervalsEndWithTheCorrection` in `internal/verify/simtest`.
