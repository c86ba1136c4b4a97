# A removed replica that ignored a Sync stalled its mesh for 15 minutes

**Found by** an independent history test, in 9 of 12 upgrades from `f674837`. That release neither answers nor refuses a `Sync` for a mesh that it has left.

**Cause.** The leader had no input that tells an ignored `Sync` from one whose reply waits behind other data on a slow backhaul. It guessed with a timeout of 15 minutes.

| Option | Result |
| --- | --- |
| A shorter timeout | It would seal without [receipted reports on a slow backhaul](slow-merge-omits-reports.md). |
| The heartbeat's echo time | It advances while the `Sync` is still in transit, so it proves nothing. |
| A new field with the last received sequence number | Exact, but the peers that have the fault would not send it. |
| **The batch that the peer confirms** | Exact, and every release sends it. |

**Fix.** Envelopes are ordered, and a peer queues its reply before it confirms the batch in which the `Sync` was sent. An envelope with that confirmation and without messages therefore follows
every reply. The leader then treats the peer as one that has refused. A leader now states its batch to all peers, and not only to its replicas.

**Cost.** Up to 5 bytes in a leader's envelopes to other peers. The evidence needs one heartbeat of the former replica, which takes up to a thirtieth of an interval.

**Test.** `TestFormerReplicaThatIgnoresASyncDelaysNoTotal` in `internal/verify/simtest` has three late totals in each seed without the fix.
