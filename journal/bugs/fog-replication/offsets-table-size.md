# One record of the wrong size blocked all share offsets of an epoch

**Found by** the model that tested guards. After one 12-byte record from a follower, every total of the epoch was withheld.

**Cause.** A table took its value size from its first record, and refused all others.

**Fix.** A record that a leader stores or replicates replaces a table of another size, and a replay does the same. A leader merges only records of its roster's sizes.
A follower checks none, because it may get a new epoch's records before its roster.

**Cost.** A faulty node that poses as the leader can make a follower drop a table, as it already could for reports through `settled_before`.

**Test.** `TestOffsetsReplaceATableOfTheWrongSize` in `internal/fog/node`.
