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
It is not the lack of CPU alone. The limit of 32 backlog recoveries is for each neighborhood, so such a mesh runs thousands at once, and their operations share a queue with the current ones.
A further limit of 128 for the mesh cut the violations from 1,291 to 269, and the slowest total from 31.6 to 13.2 s, in one run each. It is not in the code: it did not end the bug, and nothing shows yet that it starves no neighborhood.
Letting the current totals' operations pass that queue has not been tried.

**Cost.** A week's backlog of four neighborhoods is advanced up to 73 ms later. Lists of up to 256 totals are treated as before.

**Test.** `TestResumingATotalTakesNoWorkForTheOthers` and `TestStepWithAClosedWindowTakesNoWorkForALongBacklog` in `internal/fog/node`. Without the fix, the second has 255 allocations in a step, for a limit of 10.
The whole case is `taskset -c 0-2 fogsum sim run scenarios/scale/dense-backlog.yaml`.
