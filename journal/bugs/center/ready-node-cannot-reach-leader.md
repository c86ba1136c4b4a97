# A center node that could not send to its peers stayed ready

- **Found by** the model that tested the center.
- **How it showed:** behind an outgoing firewall rule, a follower answered every query with 503 while `status` said "3 of 3 ready". `node drain` of the other follower then removed the quorum.
- **Cause:** only the loss of the leader cleared `CaughtUp`, and the leader's heartbeats kept arriving. `RemoveMember` counted incoming streams.
- **Fix:** each node starts a read barrier every second, and is not ready once one has waited 3 s for the leader or its entries. `RemoveMember` counts the voters that answer a gate poll, which needs both directions and their disks. Nodes of the previous release answer that poll too.
- **Cost:** one read a second for each idle node. A removal is refused if a majority of the remaining voters needs over 1.5 s to answer.
- **Test:** `TestNodeThatCannotSendIsNotCaughtUp` in `memnode`, and `TestNodeWithoutOutgoingLinksIsNotReadyAndCountsTowardNoQuorum` in `internal/center/consensus`.
