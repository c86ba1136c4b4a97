# The reports of one mesh stopped the late totals of another

**Found by** the models that tested the fog and guards. A node followed two meshes with a blackout, and published no late total of its own. And 25 KB from a faulty follower took 385 MB.

**Cause.** The cap compared the whole node's size, of which other leaders decide a part. A merged record could name any epoch, slot, length and interval.

**Fix.** A backlog of under 8 intervals is limited by the size of its own mesh. A longer one drains 8 intervals at a time. A leader merges only records that fit a roster and
an interval up to the next. It repeats a sync that rejected any once its config or the interval changes.

**Rejected.** Followers that refuse records would stop receipts, and the sync would never end.

**Cost.** A node can hold up to 8 more tables for each neighborhood that it leads. Followers have no cap of their own.

**Test.** `TestReportsOfAnotherMeshBlockNoShortBacklog`, `TestLeaderMergesNoRecordOutsideItsRosters` and `TestLeaderMergesARejectedRecordOnceItHasItsRoster` in `internal/fog/node`.
