# Behind a NAT, a close ended a late total's wait for retries

**Found by** the model that fixed the fog. `TestBacklogBeyondTheMemoryCapIsFetchedAgain/nat` failed in 6 of 30 seeds: late totals lacked a live meter.

**Cause.** The leader forgot the meters' retry period at each close, even if they had begun to return a moment before.

**Fix.** It keeps the period if an overdue report has arrived within it. All 30 seeds then passed.

**Cost.** Such a total waits until the burst of the new interval is over.

**Test.** `TestLateTotalWaitsForRetriesAcrossAClose` in `internal/fog/node`.
