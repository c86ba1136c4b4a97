# A held total had `enrolled_count` 0

**Found by** the model that tested the API. Two epochs after a restore, a roll-up with one of two totals claimed 100% coverage.

**Cause.** The ledger's state drops a roster below the watermark, where held intervals lie.

**Fix.** The count is then read from the stored rosters, and cached for the run of intervals in which it is constant. Keeping those rosters in the state would cost their memory for ever.

**Cost.** One scan of a neighborhood's rosters for each run.

**Test.** `TestEnrolledCountOutlivesTheRosterInMemory` in `internal/center/service`.
