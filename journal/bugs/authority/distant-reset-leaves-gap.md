# A reset long after the roster's expiry left a gap

- **Found by** the model that fixed the same [gap after a rotation](rotation-after-expiry.md).
- **How it showed:** the authority signed a reset for day 65 of a roster that expired on day 45.
- **Cause:** every reset was exempt from the check, because the center's roster may be forged.
- **Fix:** a reset is exempt only if the center's version is above the archive's. That roster is forged, so its expiry is unknown, and it yields no genuine total that a gap could lose.
- **Test:** `TestResetLeavesNoFutureIntervalWithoutARoster` in `internal/authority` failed without the fix.
