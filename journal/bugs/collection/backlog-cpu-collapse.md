# The drain of a backlog took quadratic time

**Found by** the model that tested receipts. With 500 neighborhoods and 2 s intervals, publication did not resume after a pause of 40 s.

**Cause.** The work of one step grew with the backlog, so a longer backlog got fewer steps, and grew further. At first each report for a suspended total listed and sorted all totals again,
in 67% of a leader's CPU time. Inserting that one total was not enough: 1,824 and 10,838 of 25,000 totals were then published. A second profile showed three more places.

| Work | Share of the leader's CPU | Fix |
| --- | --- | --- |
| Each step advanced every total | 27% | Each total beyond 256 adds 30 µs to the time between two scans of its list |
| Each outcome listed the totals of all neighborhoods | 26% | Only those of the changed neighborhood are updated |
| Each step sorted the holders of every recovery, also with a closed window | 24% | In a long list, those recoveries are skipped |

With all three, 25,000 of 25,000 totals were published in 3 of 3 runs on 3 cores, and a leader's CPU time fell from 35 s to 18 s. They were not measured one by one.
With the scan limit for the backlog alone, and not for the current totals, the drain took 68 s instead of 45, in one run each.

**What remains.** The simulator, the center and the fog share those 3 cores, and the simulated meters fall up to 3 s behind. During the drain, 10 to 15% of the eligible totals miss their deadline of 8 s, so the scenario still reports violations.
It is not the lack of CPU alone. The limit of 32 backlog recoveries was for each neighborhood, so such a mesh ran thousands at once, and their operations share a queue with the current ones.
A mesh now runs 128, and at least one for each neighborhood, so that none starves. In an earlier pair of runs, such a limit cut the violations from 1,291 to 269. On a busier host, in one run each:

| Variant | Violations | Published by the end, of 27,500 | On time | Slowest |
| --- | --- | --- | --- | --- |
| No limit for the mesh | 8,904 | 22,968 | 69% | 80 s |
| **The limit** | 2,360 | 27,500 | 85% | 58 s |
| Also a queue and one exchange of its own for the backlog's operations (not kept) | 12,212 | 22,563 | 48% | 79 s |

The host's load varied between those runs, so the last row does not show that the second queue does harm. `dense-backlog-delays-totals` stays open: the simulated meters alone fell 3.9 s behind, of a deadline of 8 s.

**Cost.** A week's backlog of four neighborhoods is advanced up to 73 ms later. Lists of up to 256 totals are treated as before. On a mesh with over four neighborhoods, each recovers fewer backlog totals at once.

**Test.** `TestResumingATotalTakesNoWorkForTheOthers` and `TestStepWithAClosedWindowTakesNoWorkForALongBacklog` in `internal/fog/node`. Without the fix, the second has 255 allocations in a step, for a limit of 10.
`TestBacklogLimitBoundsAMeshAndStarvesNoNeighborhood` admits 5,344 totals without the limit, instead of 167.
The whole case is `taskset -c 0-2 fogsum sim run scenarios/scale/dense-backlog.yaml`.
