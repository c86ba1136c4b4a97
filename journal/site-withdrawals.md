# A withdrawal is a command

## Problem

A scheduled change of a feeder, name or substation was withdrawn by repeating it with the previous value. The return from a temporary change is the same input, so the ledger guessed from the neighboring
entries. Four bugs in a row put final rows on a wrong feeder, each in another sequence. The last was [repeated-return-dropped](bugs/sites/repeated-return-dropped.md). Its fix had two more: an unrelated
withdrawn rename dropped a return, and a rename at the time of a switch kept one.

## Decision

The state is a map from field and first interval to a value. An update sets an entry, and `neighborhood withdraw` deletes one. The stored format is unchanged, and the empty entries that the guess left
behind are harmless, so there is no migration.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A withdrawal without an entry | The tool refuses it, and the ledger ignores it. | A rejection by the ledger. The tool repeats a request whose answer was lost, and would report a success as a failure. |
| An entry that changes nothing | It stays, and `show` lists it. | Dropping it, which is the guess again: a return may be entered before its switch. |
| A withdrawn substation | The neighborhood moves to the mesh of its last remaining one. | Leaving it. The update had moved it at once, and so did the old way to withdraw. |
| Before the finalization | The tool refuses a withdrawal, and an entry with the value that precedes it. | Refusing only where version 4 has an entry at that time: a retry creates one. A check in the center: the leader can be of the earlier release, and that release's tool must keep working. |

The guess remains in `ledger/upgrade_sites.go`, for log entries of version 4 only.

## Evidence

`TestRandomSiteCommandsMatchAMap` runs 40 sequences of 60 commands, with retries, settled totals and a finalization at a random step, and compares every interval with a map after each. The two
remaining sequences give the right final rows on real processes. With the new tool against a center of `20d2da5b`, a withdrawal and an ambiguous update were refused, and the others were applied.
