# Fog clocks set the center's time while a dead center node's successor was not started

- **Found by** the model that tested the center.
- **How it showed:** with one of three center nodes down and most fog clocks 120 s behind, `node replace` stepped the center's time back by 120 s.
- **Cause:** the fog's median voted for the dead voter, for the learner and to break the tie: 3 of 5 votes.
- **Fix:** a learner has no vote, and the fog's median does not vote for it.
- **Cost:** none known.
- **Test:** `TestLearnersHaveNoVote` in `internal/center/clock`.
