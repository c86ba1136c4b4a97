# A rotation long after the roster's expiry left a gap that nothing reported

- **Found by** the model that tested the operator's tools.
- **How it showed:** `roster rotate --from 1560h` was accepted. No roster covered days 45 to 65, and neither `roster renew` nor `status` looked before the latest roster.
- **Cause:** the planner's check for a gap exempts rotations, and a backfill spans at most 15 days.
- **Fix:** the review refuses a rotation or renewal whose gap no backfill can span, and any such change of an expired roster. The script's rotation is now refused when it is planned.
  An epoch that the authority itself postpones is exempt, because the operator could not choose another time. So was a reset, until a [later fix](distant-reset-leaves-gap.md).
- **Test:** `TestNewEpochLeavesNoFutureIntervalWithoutARoster` in `internal/authority` failed without the fix.
