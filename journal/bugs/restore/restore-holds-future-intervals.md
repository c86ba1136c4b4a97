# Fast clocks at a restore hold future intervals

A hold ends at the center's time of the mesh's first leader. If most center clocks were far ahead then, every total below the floor read `restore_hold` instead of `withheld` until that time.

Lowering the hold by the center's later time is unsafe, because that may be the wrong one. Reports cannot decide it either: they show that an interval has passed, and never that a later one has not.
The missing input was the meters' time, which each leader samples anyway. A freeze or a count of a held interval now states the start of the leader's term on the meters' clocks, and the term's age.
The ledger ends the hold at the later of that and its own time minus the age, so both sources must agree.

The first design used the present time instead of the term's start. The total that brought the sample then stayed held itself.

The ledger's test of the known bug gave the center no such input, and expected the hold to end without it. Its replacement requires the hold to stay without the meters' time, and with fast meters or a center that is still fast.
`TestFastClocksAtARestoreHoldNoLaterTotal` runs the case with real fog nodes and meters.
