# The outage test resumed the fog nodes before a meter had noticed

**Found by** the model that repeated the real-time tests. In 1 of 17 runs of `TestDashboardAndMetersExplainAnOutage`, without a stall, the log of `elm-1` had no `unreachable` event.

**Cause.** The test ended the outage at the third overdue total, and did not wait for the meters. That is 18 to 25 s after the pause, and in theory from about 17 s if the pause just follows a close.
A meter reports after six unanswered datagrams and a cutoff. Of 280 meters in four runs, the slowest took 17 s, in a run that was paused 0.3 s after a close. No time is promised.
Five runs with a pause at a chosen phase did not repeat the failure, so the overlap is inferred from these times.

**Fix.** The fog nodes stay paused until both meters have the event, for at most 30 s more. The test still fails without the event.

**Test.** The same test, which has since passed in 10 of 10 runs, 9 of them with added measurements.
