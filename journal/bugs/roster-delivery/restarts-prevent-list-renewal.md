# A meter that restarted daily never renewed its rendezvous nodes

- **Found by** the model that tested the center's fixes.
- **How it showed:** the only rendezvous node of meters behind a NAT was drained. Two days later their mesh lost its replicas, and no meter found the substitutes.
- **Cause:** each start scheduled the renewal at least a day ahead, and only after the first sync reply, which may itself take a day. Shortening the delay alone did not pass the test.
- **Fix:** a meter with a stored list does not wait for a sync reply, and draws the first renewal after a start from one day.
- **Cost:** one more download within a day of each start. A meter that restarts more often renews its list once a day on average, with no upper bound.
- **Test:** `TestMeterThatRestartsDailyReplacesRendezvousNodes` in `internal/verify/simtest`.
