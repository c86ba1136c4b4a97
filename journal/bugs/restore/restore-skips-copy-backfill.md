# A fog node that was cut off across a restore never fetched the copies that it had missed

- **Found by** the model that tested the operator's tools.
- **How it showed:** both followers were cut off during a drill. Later the leader's disk and the center were lost, and 7 of 16 published totals stayed `restore_hold`.
- **Cause:** a cursor of another history starts near the feed's end, as does that of [a restarted node](restarted-fog-skips-copies.md). Only the restart triggered a backfill.
- **Fix:** a new history triggers one too.
- **Cost:** one more request from each fog node after a restore.
- **Test:** `TestNodeThatWasCutOffAcrossARestoreFetchesTheCopiesThatItMissed` in `internal/fog/outcomecopy`, which fails without the fix.
