# A meter called itself not enrolled after a round trip

- **Found by** the second model that tested the changes of sync.
- **Symptom.** The event `not_enrolled` told the installer to check a correct route file. Readings from before the trip were dropped as "not enrolled" too.
- **Cause.** The sync with the other neighborhood ended while that with the meter's own was still fetching the roster of its return. The dropped readings belong to an epoch whose totals are all final, so only their reason was wrong.
- **Fix.** The event waits for the other syncs, for up to a deadline, and those readings get the true reason.
- **Test.** `TestMeterThatFollowsARoundTripReportsNoLackOfEnrollment` in `meter` fails without the fix. Five runs of the round trip's scripts logged the event three times before, and never after.
