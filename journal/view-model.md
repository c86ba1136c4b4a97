# Model-checking the fog views

Views and this model have since been replaced: see [leadership-model.md](leadership-model.md).

## The problem

The view rules had been checked once, in a symmetric form in which any replica acks and a majority seals, with 3
replicas and no liveness, markers, partial merges, ack horizon, withholding or center faults. The implementation differs:
only the leader acks, and it seals in memory, without telling anyone. A lost acked reading needs three or four
coincident faults, so tests of real processes would almost never show one.

## Options

Spin or a checker in Go. Spin was not tried. A Go checker runs under `go test` with nothing installed, and it can sort
replicas to remove their symmetry. The search takes about 100 lines.

## Getting the state space down

The first model gave each message its own send and receive step. It was too large to reach even the earlier check's
bounds:

| Replicas, view changes, restarts | First model | Final model |
| --- | --- | --- |
| 3, 1, 3 | 18.1 million | 3.3 million with unbounded restarts |
| 3, 2, 0 | 5.1 million | 0.52 million |
| 2, 2, 2, any set may form a view | 36.2 million | 1.9 million |

Four reductions went in together, so their separate gains are not known:

- A member confirms in the same step as its fsync. The leader can still delay the ack, so no behavior is lost.
- The leader receives all sync replies at once. Receiving some is the same as getting their reports from meters.
- Markers, disk images and memberships of views that the center no longer lists are cleared.
- The search stops when every interval is decided and no leader can ack an excluded report.

A reduction can hide a bug, so all weakenings are checked with the reductions in force.

Liveness costs almost nothing extra. Faults, view changes and arriving reports are optional steps, and all others are
fair. The search fails on a fair cycle that it meets on its stack, and on a state with no fair step and an undecided interval.

## Results

All three properties hold in each model.

| Replicas | Intervals | View changes | Restarts | Views | States | Time on one busy core |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 1 | 2 | 3 | majorities | 227,653,459 | 21 min |
| 5 | 1 | 1 | 3 | majorities | 211,138,166 | 24 min |
| 3 | 2 | 1 | 1 | majorities | 49,733,358 | 4 min |
| 3 | 1 | 1 | unbounded | any set | 3,680,030 | 16 s |
| 3 | 1 | 2 | 1 | any set | 20,839,252 | 76 s |
| 2 | 1 | 3 | unbounded | any set | 106,521,229 | 10 min |

Five replicas were checked with only one view change, so a doubt that a second change resolves is checked with 2 and 3.

Each weakening has a counterexample. The first six are the ones that the earlier check found.

| Weakening | Violates | States searched |
| --- | --- | --- |
| Ack at a majority | durable acks | 122,446 |
| Confirm in an older view | durable acks | 3,224 |
| Freeze in an older view | durable acks | 6,959 |
| Omit frozen intervals from a view | durable acks | 4,275 |
| Trust one restarted disk | durable acks | 41,880 |
| Trust a restarted majority | durable acks | 606,327 |
| Ack beyond the horizon | durable acks | 48,835 |
| Ack before activation | durable acks | 277,102 |
| Confirm before fsync | durable acks | 346,437 |
| Write the marker before the merged records | durable acks | 643,415 |
| Unseal after a freeze request times out | durable acks | 82 |
| Delete older markers at the merge | justified loss | 2,060 |
| Never resolve doubts | liveness | 110,441 |

## What we learned

**The fault assumption was worded too generously.** It read: "among the disks that hold an acked report, one is
undamaged, or else the damage to all of them is detectable". The checker refutes that after 8.6 million states:

1. Replica A leads view 0 and fsyncs a report, without acking it.
2. View 1 is {B, C}. The meter retries, and B acks.
3. B restarts with an empty disk, and C with a copy from the start of view 1.
4. View 2 is {B, C}. All members of view 1 are present and C has its marker, so nothing is in doubt.
5. B freezes without the report, although A's undamaged disk holds it.

Nothing tells the center that A has a copy, so only waiting for every replica would help. The assumption must say
"among the members of the view that acked it".

**Safety does not need majorities.** The models in which any set may form a view pass. The doubt rule and the ack
horizon do all the work, so replacing fog nodes needs no joint view. The majority rule only stops an isolated node from
taking the group, and keeps at least two copies.

**A local seal is enough, provided that it is permanent for the view.** The shortest counterexample of all is a leader
that unseals because its freeze timed out.
