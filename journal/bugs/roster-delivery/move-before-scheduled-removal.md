# A meter got no forward route to an enrollment with a scheduled end

**Found by** the model that tested rosters. A meter that moved into a neighborhood with a later closure or retirement never arrived.

**Cause.** The center accepted as a destination only an open enrollment in the latest roster.

**Fix.** It lists a leaving meter's enrollments in all served rosters by time, and forwards to the next non-empty one in another neighborhood.

**Cost.** None.

**Test.** `TestLocateMeterFindsAnEnrollmentWithAScheduledEnd` in `internal/center/service`.
