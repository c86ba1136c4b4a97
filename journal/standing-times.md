# Standing send times, or requests alone

## Problem

On a slow mesh somebody must say when each of 2,000 meters may send. The plan was a standing time per meter, assigned with
an ack, and requests only for retries. The alternative is that no meter sends until it is asked.

## Measurement

Both on the production code at `a6b54a9`, in the deterministic simulation: 2,000 meters, 5% loss, 160 B of frame overhead, an 8% storm
and a leader fault at a random time in the first 85 s. Seeds 0 to 19. A seed passes if every total is on time with 99.5% of its
live meters. The prototype is [experiments/standingtimes](../experiments/standingtimes); its schedule costs no airtime to deliver.

| Case, kbit/s | Standing: passed | Median, slowest seed (s) | Requests: passed | Median, slowest seed (s) |
| --- | --- | --- | --- | --- |
| Calm, 60 | 20 | 83, 85 | 20 | 92, 94 |
| Leader killed, 60 | 17 | 96, 256 | 20 | 104, 114 |
| Leader paused, 60 | 17 | 95, 256 | 20 | 101, 116 |
| Leader killed, 52 | 13 | 113, 177 | 15 | 114, 119 |
| 30 s burst, 75 | 19 | 89, 116 | 20 | 93, 105 |
| No multicast, 100 | 17 | 79, 147 | 20 | 104, 114 |
| No multicast, 85 | 16 | 100, 179 | 15 | 115, 117 |
| 150, halved | 19 | 63, 117 | 20 | 75, 115 |

Standing times win the median: by 8 s with multicast, and by 25 s without. They lose the tail. After an early failure, every meter
that the new leader has not reached yet still sends to the dead node, at the full rate of the channel, and those datagrams displace the
requests that would redirect them. With requests, at most one batch (8 s) is ever committed.

The comparison favors requests in one way: the prototype has no message that cancels all standing times at once. With multicast that would
remove much of its tail. Without multicast, where its gain is, cancelling costs as much as requesting.

The first two runs of the prototype were wrong, and are not in the table. In one the fog half of the patch had not applied. In the
other the fog sealed at 90%, because it had asked nobody yet and so saw nobody missing.

## Decision

Requests alone. The main number is the share of totals on time, and the median is second. They also need no schedule to be stored in
meters, replicated, or reassigned when a roster or the rate changes, and they do not depend on the meters' clocks.
