# The drain of a backlog began up to 7.5 s after the link's return

**Found by** the model that reviewed the tests: `TestDeadMetersDoNotSlowTheDrainOfABacklog/fast` failed 3 of seeds 0 to 5.

**Cause.** Dead meters add a quiet time of 12 s, and the test allows 16. During an outage the leader sent an echo only every 7.5 s, at a phase that differs between the two runs that the test compares.

**Fix.** On a link that has never queued, the period is at most 3 s.

**Cost.** 2.5 times as many echoes during an outage of such a link.

**Test.** That one, with `-seed-factor 6`.
