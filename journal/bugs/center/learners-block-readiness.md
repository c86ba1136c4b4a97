# Center nodes that were added and not started kept every restarted voter unready

- **Found by** the model that tested the center.
- **How it showed:** after `node add --center` of three nodes to a center of three, no voter that restarted became ready, and totals stopped.
- **Cause:** the clock got learners as peers, so `IsSynchronized` needed a majority of voters plus learners.
- **Fix:** only voters count in that majority. A learner's clock is still read, so that `status` reports its skew.
- **Cost:** none known.
- **Test:** `TestUnstartedLearnersDoNotBlockReadiness` in `internal/center`.
