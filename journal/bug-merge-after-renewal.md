# The manual denied that a merge waits for keys after a renewal

- **Found by** the model that tested the operator's tools.
- **How it showed:** for up to a day after a renewal, the planner refuses a merge, a split or a large move for too few epoch keys. Two pages said that no change waits.
- **Cause:** the source's scheduled epoch lists the meters' next keys, and they upload others only after they install it.
- **Fix:** the pages state the wait. The behavior is unchanged.
- **Rejected:** giving the destination the keys of the source's scheduled epoch. Earlier firmware refuses a key of another neighborhood, so a day's wait would become an epoch without totals.
