# A retired meter synced without a pause

- **Found by** the random test with real meters, in 3 of its first 300 seeds.
- **How it showed:** from 7 days after a retirement by amendment, with a renewal scheduled, the meter sent manifest and enrollment requests in a loop.
- **Cause:** the manifest still listed the epoch that the meter had erased. It installed that header, erased it at once, and the erasure restarted the sync, which so never reached a later roster.
- **Fix:** only the erasure of a key restarts a running sync.
- **Cost:** none. Released firmware keeps the loop until the center drops that epoch.
- **Test:** `TestRetiredMeterKeepsSyncingAfterItsErasure` in `internal/authority`.
