# The first current total after a long outage

## Problem

After four hours without the fog, the first interval to close often missed its deadline on a multi-hop mesh, although the backlog has a lower priority. In seeded runs, some reports also never got their final ack.

## What each rule gained

Current totals that passed, of 12 seeds, each against the code without the rule.

| Rule | Link | Without | With |
| --- | --- | --- | --- |
| A meter with a backlog and no final ack since its start assumes a round time of at least the burst | Multi-hop, 400 meters | 92% | 100% |
| Backlog reports do not count as a burst in progress, which delayed the first requests by 30 s | Relays, 1,000 meters | 85% | 92% |
| Only a final ack may lower the round time (dropped) | Multi-hop | 92% | 92% |
| No quick retries on a link near its capacity (dropped) | Relays | 92% | 89% |

I first suspected a new leader that tells meters that their link is fast. The trace showed that they had never had a measured schedule, because the outage began before the first interval.
On 20 fresh seeds the final code passes 100% and 97%. In the earlier misses that were traced, the outage had ended in the last minute before a close, when 1,000 rosters cannot be confirmed in time.

## Final acks

Each ack postponed all retries, so the acks of new intervals could starve the retry of an old report. The recurring polls for withheld totals did the same, because the newest went first.
An ack now leaves a running delay alone, a poll yields to a report that has been due for longer, and a relay draws its retry times again at its first final ack.
Such failures fell from 12 of 6,000 seeds to none of 10,000, apart from overloaded meshes behind a NAT. The three rules were not measured separately.

## Seeds beyond the link

30 holders behind a NAT send 4 datagrams per second in the burst, and a mesh of 50 kbit/s delivers 2.8. A fifth of such seeds missed a deadline with no fault at all, so we judged them without one.
That exposed a collapse which the deadline check had hidden: in 19 of 10,000 seeds the holders' polls keep the backlog from draining. It is not fixed.
A review removed the exemption again: half of those failures come from the keepalive to the leader's successor, which is the product's own load.
