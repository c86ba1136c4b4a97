# Setting `--nat` on a running mesh left a meter out

**Cause.** The fog stopped asking for reports within seconds of the command. A meter retries by itself only once it has the new route, up to three intervals later. One lost datagram in between kept it out of a total.

**Fix.** Each replica notes when it sees the setting change, and as the leader treats every meter as reachable for three intervals and a deadline.

**Rejected.** A time in the center's record would survive a restart of the replica, but needs a new cluster version for a window of 47 minutes. Requests to every missing meter behind any NAT need no state, but would time out, and shrink the window that the shares need.

**Test.** `TestSettingNATOmitsNoMeter` in `internal/verify/simtest`.

# A lone leader behind a NAT left out a paused meter

**Found by** `TestLoneLeaderBehindANATLeavesOutNoLiveMeter`, when a change of the send times redrew its losses.

**Cause.** A meter that gets no manifest asked only a majority of the replicas at each reading. Its one request to the lone leader was lost, and its next round ended at the two other replicas. The leader's wait ended 4 s before the round after that.

**Fix.** Behind a NAT each round takes as many empty manifests as there are replicas, so it includes the leader. That costs one more datagram per meter and interval, with three replicas and while they lack the center.
