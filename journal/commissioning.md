# Commissioning by measurement

**Problem.** `slow_mesh` came from an airtime estimate over the configured rate. A mesh that missed nearly every deadline was flagged nowhere if its
configuration looked sufficient. Protocol version 3 has no configured rate, so the leader's measurements must reach the operator, at whichever center node answers.

## Where they are kept

| Option | Against it |
| --- | --- |
| Fog metrics only | `status` and the dashboard cannot read them, and the series move with the leader. |
| The ledger | A log entry for each mesh and interval, and a stored format, for data that decides nothing. |
| Ask all center nodes at each query | Every query waits for the slowest node. |
| **In memory, passed on with the clock poll** | Lost when all center nodes restart, until the next interval. |

The poll carries a revision, so only new measurements travel. The options were not measured against each other.

## What is flagged

A collector is `late` if one of its last four intervals missed the deadline, and `close` from 80% of it. The latest interval alone would hide a mesh that
fails every other time. One bad interval keeps the finding for an hour, so the alert waits 70 minutes and needs two.

`fogsum sim run` in real time at `beddd35`, with a cutoff of 70 s and a deadline of 120 s, without relays. One run each, on a busy machine:

| Link | Meters on a collector | Intervals | Reports/s | Slowest total | State |
| --- | --- | --- | --- | --- | --- |
| Multi-hop, 150 kbit/s | 200 | 3 | 6 to 10 | 42 s | `on_time` |
| The same | 400 | 6 | 15 to 17 | 91 s in the first, and at most 70 s from the third on | `on_time` |
| The same | 400 | 2 | 15 to 17 | 110 s, in the first | `close` |
| The same, 8% dark in the second | 400 | 2 | 11 to 16 | 112 s | `close` |
| The same, 15% dark | 400 | 2 | | Below the floor | No measurement, not flagged |
| The same | 1,000 | 2 | 15, then 2 | None published | `late`, 2 of 2 |
| Multi-hop, 50 kbit/s | 1,500 | 2 | 0.7 | None published | `late`, only in the second |
| One channel, 25 kbit/s | 1,000 | 2 | 8 to 9 | 1 of 4 published | `late`, 2 of 2 |

A link's first interval is its slowest, which is why the manual says to wait an hour.

## Wrong guesses

- The first rule called an interval incomplete if its total met the floor or reports were still arriving. On a collapsed mesh neither holds: the runs with
  1,000 and 1,500 meters sent no measurement, and `status` blamed the meters. The leader now also counts a collector that is congested at the deadline.
- The rate first included key setup, which the simulator runs without a limit. A channel of 25 kbit/s showed 591 reports/s.
- The rate is what the link has carried, not its capacity: 200 meters show half the rate of 400 on the same link.
