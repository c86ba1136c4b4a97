# One type owns a total, and a pure function decides its seal

**Problem.** `collection.Total` had four states, and `node.total` decided whether it could be frozen. Nine flags and sentinels qualified those states: `isAsking`, `isOverdue`, `isPostponed`,
`isRoundInherited`, `mayHaveCount`, `hasNeededSuspects`, `lastRoundAt == never`, `countedCount == -1` and `recovery != nil`. The seal had 11 returns and recorded no reason, so it took an
instrumented build to learn that a storm total spends 32 s asking dark meters.

**Decision.** Package `total` has nine states, one transition table and one function that applies it. Timeliness and the count's status are separate enumerations, because they combine with every state.
`DecideSeal` returns a verdict, a reason and a deadline. `collection` keeps what its requests have shown, and offers that as `total.Evidence`.

| Option | Verdict |
| --- | --- |
| `total` imports `collection` | Rejected. The scheduler reads a total for every request, so it would need a wide interface on its hottest path, and its scripts could not use the real type. |
| An `Observation` of plain values only | Rejected. Five of its facts visit every missing meter, and most decisions need none of them. They are queries of an interface instead, which a test replaces by a struct. |
| A state `Merging` | Rejected. A merge starts again whenever a replica reconnects, in any state before the freeze. It is an input, and a reason to wait. |
| A state for the wait for suspects beyond the last seal time | Rejected. That fact must survive a return to `Requesting`, so `hasNeededSuspects` stays a field. |
| A terminal state `Settled` | Not needed. The center's state ends a total, and the leader discards it. |

## Combinations without a name

Naming the states exposed three combinations of flags that no state could express. A commit before the move removed them.

1. After a postponement or the start of the final round, the seal continued with values from before that side effect. It now decides again.
2. A total could have a recovery without being frozen, until the next update of the list.
3. A frozen total remembered whether it had ever sent requests, and that decided whether the meters' clocks were sampled.

That commit changed 2 of 1,000 seeds. One seed, 583, failed before and after. The move itself then kept all 206 digests.
It also sends no proposal if removing suspects reveals a malformed report that costs the floor. The center would have refused that proposal, and none of those runs reaches the case.

**Checks.** The simulator and the harnesses of `node` and `collection` check the invariants after every step. One compares the number of reports in the aggregate with the size of the set.
None failed in 3,000 seeds. A test of 1,000 random histories also compares each proposal with the sum of its reports.

**To change the seal,** add a query to `Evidence`, a `Reason` and a case in `DecideSeal`, with a row in `TestDecideSeal`.
