# A follower replaced a working leader because of an old provisional incarnation

**Found by** the model that tested restores, from the code. It was reproduced only in process.

**Cause.** A follower takes a heartbeat with a higher incarnation than the center has recorded for a restart of the leader. A provisional incarnation has its highest bit set, and so exceeds every registered one. A follower whose link to a node broke before that node registered and became the leader asked for the mesh, although the third replica reached both.

**Fix.** Only registered incarnations are compared. A leader that has restarted and is still unregistered counts as unreachable, and is replaced for that reason.

**Test.** `TestExpiredProvisionalIncarnationCausesNoTakeover` fails without the fix.
