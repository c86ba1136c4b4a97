# The empty nodes of a restore gave the old cluster a quorum

**Found by** the model that tested recovery. With 3 of 6 disks lost, the survivors were started with their data. They published totals that vanished when the restore was completed.

**Cause.** The restored node ignores the old cluster, so it looked like the one absent voter that a cold start may omit.

**Fix.** A voter that has been heard from another cluster counts as a lost disk. A cold start omits a voter only after 1 s, so that a running one is heard first.
If the restored node starts last, the old cluster resumes with every confirmed entry, and `status` says so.

**Cost.** A cold start with one voter absent takes 1 s longer.

**Test.** `TestEmptyNodesOfARestoreGiveTheOldClusterNoQuorum` in `internal/center/consensus/memnode`.
