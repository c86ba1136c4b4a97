# The whole fleet

## On one machine

1,200 fog processes, 3 center nodes and 2.4 million meters share 32 cores and one disk. It took five attempts.

| Attempt | What happened | Change |
| --- | --- | --- |
| 1 | Key setup ran at 800 meters/s beside other work, and 230,000 errors said "no roster". Stopped. | A neighborhood without a roster is a normal state. |
| 2 | Four groups never became complete, after 15,860 views and 1,129 stale registrations. | See replication.md. |
| 3 | Setup took 767 s. In the burst the fog nodes took 21 cores and the meters 4, so only 37% of reports were acked by the cutoff. Stopped. | Timer slack, fewer socket reads, and niceness 10 for fog nodes. |
| 4 | All 9,600 on time, but the first interval had an added p99 of 31 s and 28,000 view changes. The storm interval had 2.5 s. | A node whose own disk is slow does not blame its peers' disks. |
| 5 | Setup 575 s. Added latency 1.5 / 2.1 / 2.1 s (p50 / p99 / max). | |

Attempt 4 started from a saved fleet, just after copying its disks, and attempt 5 from a fresh one. So the last change
was not measured alone.

Two wrong guesses about key setup. A fifth of the cores were idle, and the simulator's window of concurrent setups
explained the rate exactly; more than doubling the window changed nothing (4,100 to 3,700 meters/s). The next suspect was
threads blocked in `poll`, but the simulator's threads were runnable and waiting. Setup was spread over 151 shards, which
kept about 900 fog nodes cycling for a few meters each. Limiting it to 38 shards at a time took the fog nodes from 6.4
cores to 4.1, and the simulator from 14 to 22, though other work on the machine had also ended by then.

The lesson that came up twice: a failure detector must ask whether the accuser suffers from the same thing. A slow center
or a shared disk makes every node look failed to its neighbors, and each view change then adds to the load.

### The median

1.5 s missed the 1 s target. At the cutoff, 264,000 simulated holders, 1,200 fog nodes and the center all compute at once, so
we took it for a lack of CPU. A system-wide profile gave 17 core-seconds to the simulator, 24 to the fog nodes (half of it
heartbeats) and 11 to the center. Each row below is one run from a saved fleet, while other work took 1 to 10 cores.

| Step | Added p50 / max (s) |
| --- | --- |
| Before | 1.98 / 18.4 |
| Faster point arithmetic and center; damped joins | 1.88 / 8.1 |
| Two processors kept idle for the observer; slower follower heartbeats | 1.26 / 1.5 |
| Meters and fog nodes at one priority | 1.00 / 1.4 |
| Meters below the fog nodes and the center (rejected) | 1.67 / 2.2 |
| Everything at one priority; shared polls; 8 threads per center node | 1.16 / 1.4 |
| The center above the rest | 1.05 / 1.6 |
| **A separate queue for the meters' outgoing datagrams** | 0.86 / 1.7 |

The median was close to the maximum, and we wrongly blamed the kernel's scheduler for three runs. The clue was that the fog
nodes were nearly idle while the simulator was busiest. A response was an event, due later than every request already
received, so a shard computed all its 1,700 answers before it sent one. Totals now finish at a steady rate.

From a fresh fleet on a quiet machine, in this order: new 0.83 s, old 1.27 s, new 0.86 s and 0.90 s. Most of that gain is the
simulator's. On separate machines the median went only from 0.52 to 0.46 s, in one run each.

## A node that leads 300 neighborhoods

The skewed fleet on separate machines had an added p99 of 2.1 s and a maximum of 5.1 s. The 72 slowest totals had one leader,
whose machine counted 3,950 receive buffer errors, or 55 for each of them. It had sent all its share requests in one step. A node now
starts 16 first rounds per 16 ms, and the next run had no such error, 1.6 s and 1.9 s. A limit on rounds in flight was not built,
because it would cost whole round trips on a slow radio.

`saturation` took 19 to 21 µs per report before the change and 22 to 23 µs after it. Those were separate comparisons on
different machines, so pacing may cost up to 3 µs there.

## On separate machines

The stand-in ran on 107 machines, with each node on its own and 40 ms between fog and center, for five intervals:

| Interval | Faults beyond the 8% storm, which lasts from interval 1 | Added p50 / p99 / max (s) |
| --- | --- | --- |
| 0 | None | 1.8 / 2.5 / 5.5 |
| 1 | Six fog processes killed, two with their disks emptied | 1.7 / 1.8 / 5.3 |
| 2 | Power loss of all 100 fog machines, 15 s into the burst | 7.5 / 8.7 / 8.8 |
| 3 | Three machines partitioned, two destroyed, two disks at 10 IOPS | 1.7 / 1.9 / 4.6 |
| 4 | Power loss of all three center machines in the burst | 1.7 / 2.0 / 5.6 |

All 2,000 totals were exact and within the deadline. Interval 2 is the real test of fsync: about 90,000 reports had been
acked, their meters never sent them again, and all were in the totals. Its 6 s of extra delay was a sealing rule, since
changed (replication.md); that run was not repeated.

## Beyond saturation

One group saturates between 80,000 and 120,000 reports/s. Past that, acks take longer than the scenario's 250 ms retry,
so traffic triples and CPU per report rises from 25 to about 60 µs. With the real 2.25 s retry this would start later.
The first interval of each run, which followed a restart of the nodes, included 94 to 99% of meters instead of 99%:
the cutoff came while link keys were still being derived and reports were queued in meters.
