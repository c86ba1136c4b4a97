# The drain of the leader left two voters that could not reach each other

- **Found by** the model that tested the center's fixes.
- **How it showed:** with the link between the followers down, `node drain` of the leader succeeded, and the center had no quorum.
- **Cause:** the node that handled the request probed the remaining voters over its own links, although it was the node to be removed.
- **Fix:** only a remaining voter removes a voter. Another node answers `Unavailable`, and the command tries the next.
- **Cost:** the operator must reach a remaining voter.
- **Test:** `TestVoterLeavesItsRemovalToARemainingVoter` in `internal/center/consensus`.
