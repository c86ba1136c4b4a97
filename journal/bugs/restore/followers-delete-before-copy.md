# A published total existed only at the center and on one fog disk

- **Found by** the model that tested restores. The archive was paused for a second, the center was destroyed just after a publication, and the mesh's leader lost its disk.
- **Cause.** The leader's next `Append` made the followers delete the reports and the frozen set. They get the outcome's copy only with their own next response from the center, up to 30 s later.
- **First attempt.** Followers kept only the last frozen set. On an idle link the meters are acked within milliseconds and never report again, so the total was still lost.
- **Rejected.** Always keeping the last interval makes every failover merge settled reports. A poll at each `Append` adds requests to the center's burst.
- **Fix.** A follower applies the leader's watermark after a later response from the center. It also does so at a new leader's `Sync`, so that no merge grows, and after half an interval if the watermark has moved again, so that a node without the center keeps a bounded amount.
- **Tests.** `TestPublishedTotalThatTheArchiveLacksOutlivesTheDiskOfTheLeader` and `TestFollowerDeletesSettledReportsAfterItsNextResponseFromTheCenter`.
