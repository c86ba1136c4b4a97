# Six ways to lose a meter, to enroll it twice, or to block a renewal

**Found by** the model that fixed the authority, with `TestRandomSequencesKeepEachMeterInOneNeighborhood` in `internal/authority`. It plans moves, splits, merges, cancellations, renewals and resets,
and applies or misses their files at the real ledger. Each meter must be in one neighborhood at every interval, a final rotation or reset must succeed, and a restore must give the same rosters.
19 of 240 seeds failed at `b4cae8f`, and none of 2,000 after the fixes (`-sequence-seeds 2000`). It has no forged rosters, and its meters upload their keys at once.

| Trigger and effect | Cause | Fix | Test, which failed without it |
| --- | --- | --- | --- |
| The cancellation of a merge is missed. The destination can never rotate again. | The authority required the source, which is closed for good | A proposal lists the final closures, and the authority discards such a source like a missed split | `TestMissedCancellationOfAMergeBlocksNoLaterChange` |
| A join and a merge of its neighborhood are outstanding. The merge retires that meter. | A merge moves the meters that the center had | The second of them is refused | `TestMergeRetiresNoMeterOfAnUnappliedJoin` |
| A merge precedes the start of its source, and retires all its meters | The source had no members yet | The planner refuses | `TestMergeCannotPrecedeTheStartOfItsSource` |
| A change precedes a reset that carries a missed move, and retires the moved meters | The archive kept the missed rosters | Such a reset clears the schedule, like any replacement | `TestNoChangePrecedesAResetThatCarriesAMissedMove` |
| A reset of one side starts after an unapplied move. In between, the meter is in two neighborhoods or none. | The file has the other side's roster with its own time | It is refused until the move is applied | `TestResetDelaysNoSingleSideOfAMove` |
| Two consecutive moves of a meter are cancelled. It is enrolled twice between them. | The planner followed only the last destination | It follows each | `TestCancellationFollowsConsecutiveMoves` |

**What failed.** Clearing the schedule in every reset that finds another version made a later cancellation close both neighborhoods, because it found no members before the first roster.
A cancellation now takes those from the version before the replacement.

**Cost.** One more field in the proposal of version 4, and the three refusals.

**A lead that did not repeat.** Two chained merges at one interval once omitted live meters from two totals. In 5 runs on real processes with 22 and 52 meters, with the second merge applied as early as possible
or 5 intervals ahead, every total was complete. A meter now [syncs with both neighborhoods](../roster-delivery/scheduled-move-stale-route.md) before a move, which may be why.
