# Where a burst of 48,000 totals spends its time

[The first runs at full size](center-at-scale.md#at-full-size-on-32-cores) took 3.7 to 5.2 s, and up to 11.6 s with the leader killed. We had four suspects and no profile.
`centerbench -phases` now prints each phase, from the fog nodes' clocks and the center's own metrics. All runs here are `-neighborhoods 48000 -interval 5m -next-epoch -pin -kill-leader -phases` on an AMD EPYC VM with 32 vCPUs.

## The measurement

One burst of each kind. The stand-ins recover the mask without delay, so the time from a freeze's response to its publish is zero.

| | Before | After | Before, leader killed |
| --- | --- | --- | --- |
| Freeze, 50% / 90% / last, s | 1.3 / 2.2 / 3.2 | 0.7 / 1.1 / 1.5 | 2.7 / 5.7 / 6.1 |
| Publish | 2.1 / 2.8 / 3.3 | 1.1 / 1.4 / 1.6 | 3.8 / 5.1 / 5.6 |
| On the feed, from the start | 4.1 / 4.4 / 4.4 | 2.6 / 2.8 / 2.8 | 4.8 / 7.4 / 7.8 |
| Mean of a freeze: commit, authorizations with their queue, ms | 1,037, 172 | 559, 95 | 1,957, 819 |
| Mean of a publish: decryption with its queue, commit, response, ms | 237, 1,227, 390 | 159, 853, 78 | 951, 845, 1,298 |
| Polls, beside 24,000 requests with operations | 98,614 | 4,159 | 142,826 |
| A node's CPU; its workers; its collector, s | 26.7; 10.6; 5.8 | 16.5; 7.7; 2.7 | 40.7; 15.1; 9.1 |
| Apply loop; log writes with their fsync, s | 3.4; 1.1 | 2.1; 0.9 | 3.5; 1.9 |
| Allocated; written to disk and network, MB | 2,174; 466 | 1,525; 449 | 2,980; 454 |
| CPU of all fog nodes, on 8 vCPUs, s | 26.9 | 7.1 | 50.2 |

A request mostly waited for the apply loop, and four fifths of the requests were polls. Neither the disk nor the network was a limit.
Of the suspects, polls that became log entries were real, but only during an election: their mean commit was 132 ms, which equals 8,000 polls at 2.3 s, and 8,530 fog nodes lost the center.
`AuthorizeSet` was 3% of the CPU. Publishes did wait behind freezes, in the apply loop and not at the workers. We had not suspected the number of polls.

## Changes

Each row is one run with all rows above it. The changes within a row were not timed apart.

| Change | Last total, s | With the leader killed, s | Fog nodes without the center in those |
| --- | --- | --- | --- |
| None | 4.4, 4.4 | 7.8 | 8,530 |
| `busy_ms` in responses; a poll shares any entry that opens the interval; HKDF reuses digests; the sum of all pads is kept | 3.9, 4.1 | 5.0, 8.3 | 3,351, 11,908 |
| A committer beside the applier; batches of 256 entries without an index; 1 s for an election; drivers collect garbage before the burst | 3.0, 2.8, 3.1 | 4.3, 7.5, 6.1 | 0, 11,894, 5,536 |
| Proposals held for 300 ms after the leader's connection breaks; drivers with fewer threads and `GOGC=200` | 2.6, 2.5, 6.9 | 7.4, 4.7, 6.8 | 3,022, 2,808, 3,910 |
| `busy_ms` from the size of the fleet too; the log is retained for a stopped node | 2.7, 2.8, 2.8 | 3.9, 5.7, 9.8 | 0, 2,368, 3,956 |
| Indexing pauses for a whole burst; reconnection in advance, since reverted | 2.8, 2.7, 2.8 | 4.2, 6.1, none | 1,531, 1,301 |

The second and fourth run waited over 220 s for the host's processors, and the others under 13 s. That may explain the 6.9 s, whose phases were not kept. Part of the gain is from the drivers, which real fog nodes do not share.

- **`busy_ms`.** Two pollers each asked about twice a second for as long as a request waited, so delay made load. Our first version lasted only for its own duration, and so never covered a burst's first request.
  A center node now states 0.5 ms for each request in progress, or for each of its share of the fog nodes. The price is that a fleet of 2,000 fog nodes for each center node leaves a silent one after 2.5 s instead of 1 s.
- **Refusals.** One burst had 6,019, with elections of 0.3 s. We inferred that a killed process closes its sockets one by one, so that four proposals fail before the election starts. No burst that we printed had any after the hold.
- **Restarts** took 40 s, and we blamed the pads. The log showed a snapshot of 27 s: one burst exceeds the retained 32 MiB. A leader now retains up to 256 MiB for a stopped node if the state is larger. That gave 22 to 29 s.
- **Configs** took 146 s, and 83 to 102 s since HKDF makes 12 allocations instead of 24.
- **Reconnection in advance failed.** A failover to a restarted node costs thousands of handshakes, so fog nodes redialed each node that they had used. The handshakes left the burst, but the redials saturated the drivers.
  The second restart was then not ready after 6 minutes, when the run timed out. Its log was lost, so the cause is unknown. We suspect that the connections used up the node's file descriptors. If so, a fleet that prefers one node can do the same.

## Repeated kills

At full size, three kills in a row at `0d7458c5` took 4.4, 5.5 and 7.5 s, and 0, 2,739 and 3,920 fog nodes lost the center. The median of the third was the lowest, 2.7 s: its tail was fog nodes that waited for a connection.
7,200 neighborhoods with 1,800 fog nodes did not show that on five cores. It depends on the number of connections, so the runs below use `-neighborhoods 9000 -fog-nodes 6000 -interval 5m -processors 2 -bursts 3 -faults=false -kill-leader -reads=false -phases`.

| Cause | Evidence | Change |
| --- | --- | --- |
| The successor had just restarted, so thousands of fog nodes began a handshake inside the burst. Their polls timed out, and they sent their requests to the third node too. | 5 to 10 s of a node's workers for TLS, and 8,693 freeze requests instead of 6,000 | A fog node connects to its next center node beforehand, 2.5 to 7.5 s after an exchange, so that this handshake misses the burst too. |
| Fog nodes stayed away from a restarted node for a minute. | By reading: the next kill then leaves five sixths of them on one node. | They poll a first node that has stopped about every 5 s. |
| gRPC redialed the killed node about ten times in a burst, at about 0.35 ms each. | About 40% of a driver's profile | While another node answers, a redial waits about 5 s. A failed exchange ends the wait. |

The third cause is also why reconnection in advance had failed: it made every fog node redial at gRPC's rate. Real fog nodes share no processor, so for them the gain is only a slower arrival of handshakes at a node that starts.
The benchmark's `-connect-all` had hidden that a real fleet had no connection even for its first failover. The changes were not timed apart.

| Run, in order | Last total without a fault, s | With each of three kills, s | Fog nodes without the center | Workers for TLS, s | CPU of the fog nodes, s |
| --- | --- | --- | --- | --- | --- |
| Before | 2.2 to 2.8 | 4.3, 10.3, 6.4 | 0, 4,432, 1,453 | 0, 6.4, 0.7 | 9, 30, 14 |
| After | 2.6 to 3.5 | 10.6, 5.2, 3.8 | 1,093, 0, 0 | 0, 0.1, 0 | 18, 9, 6 |
| After | 4.7 to 5.8 | 7.2, 5.2, 3.8 | 97, 551, 0 | 0, 0.5, 0 | 12, 9, 7 |
| Before | 2.2 to 2.5 | 5.0, 9.9, 17.3 | 595, 3,950, 5,619 | 0, 5.4, 9.5 | 11, 26, 47 |
| After | 4.8 to 10.9 | 9.2, 9.4, 7.3 | 1,901, 1,503, 1,428 | 0, 0.7, 0.4 | 14, 16, 12 |

Other programs used the same cores, with a load average of up to 800 in the last run, so the times are weak evidence and the last two columns are better. The bursts without a fault were slower in each run after the change, which looked like a regression.
Both versions at the same time on the same cores, with 2,400 neighborhoods, took 0.7 to 1.0 s before and 0.6 to 0.9 s after, at the same CPU per total. [Performance](../docs/performance.md#the-center-at-24-million-meters) has the full size.

The 10.6 s had no handshake. It shows what remains: a node that is starved for over a second counts as silent, so its fog nodes repeat their requests on the other one, which made 11,009 freeze requests.
A longer timeout would delay the failover from a paused node, and was not tried.

**The node that never became ready was not reproduced.** One run with the reverted reconnection put back took 6.6, 7.2 and 11.6 s without a handshake in any burst, and its three restarts were ready after 18 to 19 s.
So connections alone do not help, without the other two changes. The benchmark could not tell a node that had exited, as after using up its file descriptors, from a slow one, and waited ten minutes for either. It now stops and names the log.

## What stands in the way

- The apply loop takes 45 µs per total, or 2.1 s, and is flat: cloning a group, encoding it and decoding the entry are each a fifth or less. The feed follows 0.6 s later, because each page of 5,000 waits for a read barrier.
- With the leader killed, the longest silence of a fog node was 2.48 s at full size, and its timeout is 2.5 s plus three round trips. A slower machine will have fog nodes that briefly take the center for unreachable.
- `crypto/hmac` allocates about a fifth of a burst's garbage. Only an HMAC of our own would remove that, which [we decided against](library-cryptography.md).
