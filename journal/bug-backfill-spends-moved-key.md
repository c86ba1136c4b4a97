# With earlier firmware, a meter that leaves an expired neighborhood misses its destination's epoch

- **Found by** the model that tested the operator's tools.
- **How it showed:** with meters of `f674837`, the destination of such a move withheld 8 of 8 totals. With the current firmware all were published.
- **Cause:** the meter needs a key for the backfill and one for its destination. That firmware has no spare key, and shares none between neighborhoods.
- **Fix:** the current firmware has both. The upgrade steps now require it, or a renewal, before such a move. The servers are unchanged.
- **Rejected:** a late key in the destination, which is impossible in a small one, or for a merge. Omitting the meter from the backfill, which loses its readings with any firmware.
- **Test:** `TestLateKeyLeavesTheUnusedKeyToAnotherNeighborhood` and `TestDestinationSharesAKeyOfTheSourceWithinItsLifetime` in `meter` cover the current firmware.
