# Acks of their own, or in the next request

## Problem

An ack is one more datagram for each reading, and behind a NAT it usually needs a poll as well. It could follow the next interval's request or receipt instead.
A meter whose unasked report arrives gets neither, so it still needs a datagram of its own.

## Measurement

Four seeds of four intervals, the last with a storm ([experiments/carriedacks](../experiments/carriedacks/README.md)). Traffic is that of the first three. The intervals last 300 s, and 130 s
behind the NAT, so at 15 minutes a carried ack comes later still. Both designs published every total on time.

| Link | Figure | Own | Carried |
| --- | --- | --- | --- |
| Multi-hop, 400 meters | Airtime of one hop | 71 s | 60 s |
| | Ack after the outcome, p99 | 34 s | 306 s |
| One channel, 2,000 meters | Airtime of acks | 77 s | 17 s, and 2,100 roster syncs |
| | Ack after the outcome, median | 24 s | 256 s |
| Fast, behind a NAT | Ack after the outcome, median and p99 | 20 s, 38 s | 105 s, 218 s |
| | A month of a meter, and of a holder | 0.77 and 1.73 MB | 0.52 and 1.96 MB |

## Decision

Acks of their own. The airtime that carrying saves is idle time, since acks follow the totals, and it moves the remaining acks into the next collection. Both designs meet the monthly budgets.
A carried ack comes a whole interval late, and with it the send time and the leader that the meter needed for that close.

What was kept of the idea: one ack covers a run of intervals with the same status, and a request confirms the roster as an ack does.

## Why acks were late

| Rule | Measured on | Without | With |
| --- | --- | --- | --- |
| Behind a NAT, a receipt says when to poll, if reports arrive on schedule | `scenarios/links/nat.yaml`, one run each: p99, and readings without an ack at the end | 45 s, 125 | 17 s, 0 |
| Acks are paced at the measured capacity | One channel with 5% loss, 4 and 2 seeds: acks lost, and p99 | 27%, 500 s | 6%, 254 s |

"On schedule" was first judged by the measured rate, whose sample of 8 s is incomplete early in the burst, and then by linear progress. Both left 2 to 5% of the meters to poll after the deadline.
Progress is quadratic, because a meter sends at the later of two uniform times. Shrinking the window by the cost of a late echo gained nothing.

Without a NAT, a lost ack still waits for the meter's own retry after the deadline.
