# A renewal over 7 days after the expiry lost the newest totals, or all

- **Found by** the model that tested the operator's tools.
- **How it showed:** a renewal 700 intervals after the expiry left 28 totals without a report. With a short `--valid-days` it recovered none.
- **Causes:** a meter took any interval from 672 after its last expiry for a wrong clock, and refused its reading. And the authority extended an epoch whose keys the meters had erased.
- **Fix:** that limit now counts from the later of the expiry and the meter's erasure time, which advances with its uptime and not with its wall clock.
  The authority extends no expired roster whose erasure precedes the new epoch, and signs a backfill epoch instead.
- **Cost:** a retired meter that keeps running now stores its last 7 days of readings, like any other. One that was without power for over 7 days since its last roster still refuses those readings.
- **Tests:** `TestRunningMeterKeepsItsReadingsLongAfterTheExpiry` in `meter` and `TestNewEpochExtendsAnExpiredRosterWithinTheLifetimeOfItsKeys` in `internal/authority` failed without the fix.
  The second had required the useless extension. It now requires a backfill there, and checks the keys' lifetime in a third case.
