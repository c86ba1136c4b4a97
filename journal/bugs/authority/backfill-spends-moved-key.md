# A meter with earlier firmware never arrived from an expired neighborhood

- **Found by** the model that tested the operator's tools.
- **How it showed:** a meter of the fourth release refused its destination's roster, and was missing from all 8 totals until the run ended.
- **Cause:** the backfill listed the meter without a key. That firmware spends its unused key as a late key, and the destination listed that key.
- **Fix:** the backfill lists the key of a moving meter, which signs a late key in its destination. If the destination cannot do without the key, the move is [refused](merge-backfill-old-firmware.md).
  With that firmware and a destination of 12, the 8 totals have 13 of 13 meters instead of 12.
- **Rejected:** a late key on both sides, because that firmware could upload one key to both. Omitting the meter from the backfill, which loses its readings with any firmware.
- **Cost:** one more key upload. The meter may take one of the newcomers' seats in the backfill.
- **Test:** `TestBackfillKeepsTheMembersFromBeforeAChange` in `internal/authority` failed without the fix. It had required that the backfill lacks the key, and now requires that only the backfill has it.
