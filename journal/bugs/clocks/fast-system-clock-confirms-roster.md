# A meter with a fast system clock encrypted true readings under a replaced epoch

- **Found by** the model that tested the core.
- **How it showed:** three meters had right labels and a system clock that was ahead. A rotation started during an outage, they dropped those readings afterwards, and the totals were lost.
- **Cause:** a manifest confirmed the roster through the interval after the one that the system clock showed.
- **Fix:** a confirmation counts from the anchor if the wall clock is over a quarter of an interval ahead of it. A first sync precedes the anchor, so the limit is applied when that arrives.
- **Wrong guess:** that acks were safe, because they confirm at most two intervals past their own. After a restart the test still failed, since a reply has the interval that the meter's clock has named.
- **Cost:** none with a right clock.
- **Test:** `TestFastWallClockConfirmsNoFutureRoster` in `meter`.
