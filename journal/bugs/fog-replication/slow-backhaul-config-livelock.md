# On a slow backhaul, one roster change stopped all totals of a mesh

**Found by** the model that tested histories. At 256 kbit/s, with six center nodes, it retired one meter in each of six neighborhoods. No later total was published. Each fog node received 4.3 MB for 0.3 MB of configurations, and still lacked them.

**Cause.** The poll that tells a busy center node from a failed one waited behind the large response, and timed out. The request was then copied to each other node, all copies shared the link,
and the exchange's timeout discarded them all before one was complete.

**Fix.** Bytes from a center node count as liveness and as progress. A poll is awaited while they arrive, and for three more timeouts, because TCP stalls after a loss. An exchange continues for up to 5 minutes while 16 KiB arrive in each timeout.
Large requests had the same fault, but the socket's buffer hides their progress, so each 16 kB adds a second to the timeouts.

**Rejected.** Halving the batch after a timeout still wastes the first attempts, and cannot split one large configuration.

**Cost.** If a center node falls silent during a download, the failover takes up to 2.7 s longer. During a large request it takes a second longer for each 16 kB.

**Tests.** `TestPoolTransfersALargeMessageOnceOnASlowBackhaul` in `internal/fog` failed in both directions without the fix. `TestPoolGivesUpARequestThatABusyNodeNeverAnswers` guards the timeout.
