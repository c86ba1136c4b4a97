# A `--p1` meter kept reading a deleted pipe

**Found by** the model that tested the meter. After one restart of the bridge it was in 0 of 22 totals.

**Cause.** The meter holds the pipe as a writer too, so it never sees an end.

**Fix.** It compares the path with the open file every second, and reopens. Waiting for the 30 s timeout instead would turn each restart into an outage.

**Cost.** One `stat` a second.

**Test.** `TestPipeIsReopenedAfterItIsReplaced` in `internal/operator/meterinput`.
