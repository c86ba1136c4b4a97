# A re-elected leader sent a full snapshot to a healthy follower

- **Found by** the model that studied the center at ten times the fleet.
- **How it showed:** with 24,000 neighborhoods, three nodes and 40 to 300 ms between them, one node restarted with an empty disk during a burst. In 5 of 6 trials nothing was committed for 10 to 88 s, because both followers were receiving a snapshot.
- **Cause:** a restart starts a term, which the same leader normally wins. Its vote request travels on the control stream, and overtakes entries of the old term on the entries stream. The follower answers those with a `MsgAppResp` of the new term and index 0, which is meant to depose an outdated leader. A new leader has `Match` 0 for every follower, so the library took it for an accepted probe, and continued at index 1. That entry is always compacted.
- **Fix:** `Core.stepRaft` drops that response if its term is the current one. One of a higher term still deposes the leader.
- **Cost:** none. Every log starts after a checkpoint, so no real probe has index 0.
- **Test:** `TestReelectedLeaderSendsNoSnapshotToCurrentFollower` in `internal/center/consensus/memnode`.
