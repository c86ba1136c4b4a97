# Jitter is not a queue

## Problem

`scenarios/audit/churn.yaml` published totals up to four deadlines late after a rotation, on a link without a rate limit. Its round trip varies from 40 to 280 ms, so nearly half of the answers
exceed the target of three times the lowest. Their decreases and those of 5% loss outweighed the increases. In a deterministic copy the window fell from 69 to 11, and key setup starved the totals.

## Options

A standing queue delays every answer, and jitter does not. An answer near the lowest round trip can therefore enlarge the window as on an idle link, although the mean is near the target.
The first column is the slowest total of that copy, whose deadline is 12 s. The second is the radio case `channel-power-cut`, whose queue holds 1 s.

| Answers that count | Seconds, 8 seeds | Seeds that pass |
| --- | --- | --- |
| None | 5 to over 50 (6 seeds) | 31 of 32 |
| Below twice the lowest, by their cost | 5 to 8 | 30 of 32 |
| Below 1.5 times, by their cost | 5 to 9, and 15.7 on real processes | 32 of 32 |
| **Below twice, as one request** | 5 to 7, and 9.2 on real processes | 24 of 24 |

The rows are from different commits, and the second column does not separate them: on the last commit, the second row passed 24 of 24 too. One of its failures had acks that overflowed the queue.
An echo carries the cost of the acks before it, which is why the cost is left out.

On nine other radio cases, with 16 or 32 seeds, the second row was within the noise of the first. `relays-50` differed most, with 18 seeds against 21.
