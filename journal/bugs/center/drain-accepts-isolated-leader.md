# A drain finished although no peer could reach the replacement

- **Found by** `TestMistakesAndOutages`, on an overloaded machine.
- **Cause:** a total was overdue, so the isolated replacement took the mesh over. A leader is always a member, and `node drain` only checked membership. It then told the operator to erase the old disk.
- **Fix:** a replacement that leads also needs a follower, unless no other replica of the mesh runs.
- **Cost:** each check of a drain also lists the fog nodes.
- **Test:** `TestLoneLeaderServesOnlyIfNoOtherReplicaRuns`.
