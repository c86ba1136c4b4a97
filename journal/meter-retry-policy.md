# Meter retry policy

## Problem

First attempts end 30 s after the close and the cutoff is at 45 s. The last meter therefore has five radio timeouts of
3 s to get past loss and a dead replica, and a report that misses the cutoff counts against the 10% dropout limit. But
the same retries flood a mesh that is merely congested, and a meter cannot tell the two apart.

## Loss and a dead leader

Percentage of 50,000 reports that had reached no replica by the cutoff. Three replicas, 0.2 to 1 s of delay each way,
virtual time: `go test ./meter -run xxx -bench RetryPolicy -benchtime 1x`. The acks keep naming the dead leader, so every
interval is like the first after a crash. The variants change the constants in `meter/schedule.go`.

| Attempts followed by a delay near the timeout | 2% loss, dead leader | 15% loss | 15%, dead leader | 30%, dead leader |
| --- | --- | --- | --- | --- |
| 1 (plain exponential backoff) | 0.036 | 0.086 | 1.88 | 7.77 |
| 3 | 0 | 0.002 | 0.19 | 1.48 |
| 6, with up to 50% jitter | 0.002 | 0.002 | 0.10 | 0.85 |
| **6, with up to 12.5% jitter** | **0** | **0** | **0.036** | **0.45** |
| All (no backoff) | 0 | 0 | 0.032 | 0.36 |

The number of attempts per report is the same in every row (2.47 at 15% with a dead leader): under random loss, backoff
saves nothing and only delays. Wide jitter does not help either, because the first attempts are already spread.

## Congestion

The same harness with a temporary shared channel (drop-tail beyond 1 s of queue, UDP payload only, 2% loss), 1,840 of
2,000 meters reporting. Time until 1,800 reports have arrived, and attempts per report. One run each:

| Fast attempts | `elgamal`, 50 kbit/s | `elgamal`, 30 kbit/s | `paillier`, 150 kbit/s | `paillier`, 50 kbit/s |
| --- | --- | --- | --- | --- |
| 1 | 31 s, 1.04 | 58 s, 3.3 | 180 s, 8.0 | 776 s, 29 |
| **6** | **31 s, 1.04** | **69 s, 6.6** | **199 s, 12.8** | **788 s, 34** |
| All | 31 s, 1.04 | 76 s, 13.9 | 295 s, 188 | 956 s, 275 |

Paillier's reports alone need 84 s at 150 kbit/s. Every policy takes over twice that, presumably because the full queue
also drops acks, so that stored reports are sent again. No retry policy makes Paillier meet the deadline there.

## Decision

Six fast attempts, two rounds of three replicas, then doubling up to `MaxBackoff`. Against plain exponential backoff
this misses 52 times fewer reports with a dead leader and 15% loss, and takes up to 19% longer on an overloaded mesh.
More than six gains almost nothing, and makes overload much worse.

## Backlog

These choices were reasoned, and are tested for behavior, but no alternative was measured.

- A report past its deadline is already late, so it yields to the current one. It waits while a current report is
  unacked, and from just before each close until two timeouts after the cutoff.
- One backlog report is in flight per meter, so an outage costs one datagram per `MaxBackoff`, not 96.
- The newest goes first, because recent totals are the most useful.
- The pause has a price: a live meter can be silent about an old interval for longer than `MaxBackoff`. Fog nodes must
  not withhold that interval while newer overdue reports are still arriving.
