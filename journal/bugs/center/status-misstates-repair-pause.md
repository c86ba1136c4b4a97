# `status` reported a pause of repairs that did not exist

- **Found by** the model that tested the operator's tools.
- **How it showed:** after the restart of a follower, it said that no replica would move for 14 s, and one moved within a second.
- **Cause:** each center node reported its own observation, and only the leader moves replicas.
- **Fix:** the leader's answer to the clock poll has its `repair_paused` and `repair_blocked`, and the others report those for 3 s.
- **Cost:** one field of that poll, which a leader of the previous release lacks.
- **Test:** `TestFollowerReportsThePauseOfTheLeader` in `internal/center/repair`.
