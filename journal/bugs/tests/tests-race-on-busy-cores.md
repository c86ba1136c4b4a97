# Tests of the center and the operator's tools failed on busy cores

**Found by** CI runs whose host took about 60% of the CPU time.

| Test | Cause | Change | Evidence |
| --- | --- | --- | --- |
| `TestOfflineBackupRestoresTheCenter` | It expected the earlier rows as a prefix, but a held total can be published between two of them. | Each earlier row must be present unchanged, and the intervals strictly ascending. | With delays in the script, the old comparison failed and the new one passed. Load alone did not repeat it. |
| `TestGridManual` | `fogsum-trial` gave a meter readings only from its start, which a slow set-up put after the first interval. | Readings begin at the meter's `keygen`. The test is unchanged. | It failed 2 of 3 runs under the heaviest load before, and passed 2 of 2 under load after. |
| `TestConformanceMeter` | It took a provisional total for the final one. | It waits for `final`. | One failure on overloaded cores |
| `TestMistakesAndOutages` | After a drain the new primary takes over, and at first has no followers. | It waits for 3 serving replicas. The step before still requires that a drain waits. | From the code |
| `TestStepOfTheLeadersClockIsOutvotedAndReported` | Its wall clocks stand still, so any old reading became one of the two findings that it awaited. | Fog nodes repeat their times, and the findings must name exactly the two skewed nodes. | From the code |
| `TestDashboardAndMetersExplainAnOutage` | The first failure's log is lost. Later ones were a [stall of the disk](builds-delay-real-time-tests.md) and a [race with a meter](outage-test-ends-before-meter-event.md). From the code: a slow browser can miss the minute with 3 to 9 overdue totals. | The count must be from 3 to the number of intervals since the script began, usually 5. | It fails if the dashboard adds 6 to the count. |
