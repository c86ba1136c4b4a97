# A backlog drained ten times slower after the backhaul's round trip had grown

**Found by** the model that tested the fog's fixes. After the round trip rose from about 0 to 0.8 s, 132 totals took 53 and 60 s, against 5 s for fog nodes that had started on the slow link.

**Cause.** A regression of `75d612d`. The [backlog's window](../fog-replication/freezes-fill-slow-backhaul.md) grows only while latency is close to the lowest round trip, which never rose. So it stayed at 4 operations.

**Fix.** A poll that is sent with no other exchange in flight replaces that minimum. No backlog is ahead of it, so the window still cannot grow with its own queue.

**Cost.** None measured. If the round trip grows during a drain, the window stays small until the next such poll.

**Tests.** `TestBacklogWindowGrowsAfterTheRoundTripHasGrown` in `internal/fog/node` fails without the fix. In `scenarios/finds/run.py window-ignores-longer-round-trip`, the 132 totals now took 6 s (one run).
