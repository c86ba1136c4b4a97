# Fog CPU: wake-ups, not cryptography

## The problem

The floor is about 15 µs per report for a whole group. The first smoke run cost 1,031 µs. The guess was a busy loop, and
there was none. The profile was futexes, epoll and socket writes, with the state machine hardly visible. A fog node
gets 67 reports a second, so nearly every report, confirmation and fsync woke a sleeping thread, and on these virtual
machines a wake-up costs several reports' worth of work.

## At the usual load

`scenarios/scale/natural-load.yaml`, µs of fog CPU per report. The variants of one row ran at the same time on a busy
machine, once each, so compare within a row.

| Change | Before | After |
| --- | --- | --- |
| One cycle per 250 ms: read the socket, fsync once, send one envelope to each peer | 442 (1 thread), 575 (4) | 223, 270 |
| One thread instead of two | 249 | 206 |
| The meter socket outside Go's network poller | 206 (1 thread), 249 (2) | 185, 225 |

The cycle costs 50 ms on the ack's p99 (460 to 510 ms) and nothing on the total, because a freeze does not wait for
replication. Share responses and the last 8 reports of an interval are read at once.

The poller was a surprise. Go registers every socket edge-triggered, so each datagram woke a thread even though no
goroutine was reading. `internal/platform/udp` duplicates the descriptor to keep it out.

With 1,200 nodes on one machine there were 500,000 context switches a second, 100 per node and cycle. Most of them look
like the runtime's monitor thread, which sleeps 20 µs at a time while any goroutine runs. Setting 4 ms of timer slack on
the live processes cut switches to 290,000 and interrupts from 200,000 to 65,000. The machine was saturated, so the gain
showed as half again as much CPU for the meters, and not as less for the fog nodes. The systemd unit now sets the slack.

Heartbeats slow from 333 ms to 10 s while no interval is open. Each one promises when the next will come, so the
receiver needs no shared schedule.

What remains is 15 times the floor, and is the fixed cost of about 16 envelopes and 4 fsyncs a second. A 500 ms cycle
would nearly halve it. It was not built: acks would take up to 1 s, which on a radio with a 1.8 s round trip passes the
meter's first retry, and radio bytes matter more than 0.4% of a core.

## At saturation

`scenarios/scale/saturation.yaml` on a quiet machine, three runs alternating with the baseline, both with `elgamal`:

| Version | µs per report | Baseline beside it |
| --- | --- | --- |
| The cycle, from a saved fleet | 84, 82, 81 | 36, 35, 34 |
| Also the poller change, one thread and the link key order, from a fresh fleet | 26, 27, 25 | 37, 37, 37 |
| Also reused addresses and buffers, a one-word map key, and 2 ms batches of share responses | 25, 25, 23 | 35, 35, 33 |

The first row also included only 96% of meters instead of 99%, and looked like a collapse caused by batching. The likelier
cause was the saved fleet: the burst began while each node was still deriving 240,000 link keys, 10 s of work that took
2.7 ms of every step. That is real for any node that restarts before a burst. Keys of led neighborhoods now go first, and
derivation pauses while reports arrive. The changes within a row were not measured apart, and the last row's gain is
within the baseline's own drift.

A later comparison alternated that last version (25, 25, 25 µs) with `d02cfc1` (22, 20, 22 µs), which adds the timer slack and
no longer reads the socket for each envelope.

A profile before the poller change put 25% in `sendmmsg` (on loopback that includes delivery and waking the receiver), 19%
in decoding points, 6% in `recvmmsg`, 8% in the followers and 5% in interpolation. UDP segmentation offload would cut the
first, but only because simulated meters share sockets, so it was left out.

## Memory

A node with 12 neighborhoods began at 73 MB, of which 36 MB are pages of its own binary. The cycle took it to 63 MB.
Allocating tables at their final size and collecting at 30% growth took it to 57 MB.

## Between the burst and the cutoff

With no report arriving, 1,200 nodes on one machine still used 5 to 6 cores, or about 370 µs per heartbeat: each one wakes a
process whose caches are cold. A total waits only for the detection of a failed leader, so a follower with nothing to confirm
now promises its next heartbeat in 2 s, and announces a change of health at once. That is 7 envelopes a second instead of 12.
Consecutive runs gave 6.0 and 4.7 cores, and later ones 4 to 6, so the gain is near the machine's noise.

A leader's heartbeat stays at 333 ms. 500 ms would save an estimated 1.4 cores, and cost either slack or detection time.

The center polls of a leader that hears no meter are 2,400 a second for the fleet. They cost the three center nodes about 1 core
together, for the 15 s before each cutoff.

## After the fog began to schedule the radio

The first profile of `saturation` showed 52 µs per report and 315 late totals. The suspects were `Step`, which advances every total,
and the bookkeeping for each datagram. Neither led the profile: roster syncs and their relays did. The simulator steps its clock from key setup to
the first close, so every meter confirmed its roster during the first burst, and retried through the followers. Key setup now counts as
contact before that interval (`simhook.Hook.FirstInterval`). This corrects the measurement, and makes the fog no faster: a reboot of
all meters at that load is still that expensive.

Three changes to the fog followed:

- Batches last a third of the estimated time until some total is complete, up to 3 s. Samples of one node showed 14 writes in a burst and
  about 0.12 s of CPU instead of 0.15 s, a difference that includes the syncs above. The cost is that a report waits that long for replication.
- Awaited datagrams are read 64 times per timeout instead of every 2 ms. Not measured alone.
- A late probe reply ends relaying through a follower. Runs with relays cost 440 to 880 µs per report, and a stall of 0.3 s can start them. Not measured alone.

Three alternating runs on a quiet 32-core machine, in µs per report:

| | `cd17f01` | `7b4943e` |
| --- | --- | --- |
| `saturation` | 21, 19, 20 | 25, 26, 25 |
| A fifth of Prio3Sum | 24.6, 24.1, 23.6 | 23.4, 23.5, 23.8 |
| `natural-load`, one thread | 111, 111, 103 | 90, 80, 103 |
| `natural-load`, two threads | 144, 145, 140 | 129, 130, 94 |

Both goals, a fifth of Prio3Sum and half of `cd17f01`, are missed. From the end of the burst on, the profile at the natural load is flat: 20% in
`Step`, 15% in the runtime's monitor thread, 12% in its scheduler, 10% each in receiving and sending datagrams, and 7% in sending envelopes.
Not tried: slower heartbeats from the end of the burst to the last request (an estimated 4 µs), and dropping the wake-up that looks for a clock step every second.

## After protocol version 3

The feedback loop doubled the cost at the usual load. The suspects were timers that scan all meters, and allocation. Neither mattered: the profile was flat,
with a fifth in the runtime's monitor thread. A trace of every `Step` showed the cause. On a tenth of `stand-in`, 10 nodes woke 10,400 times in the 55 s after one close,
for 22,000 datagrams, and each wake-up of a process with cold caches cost 100 to 300 µs.

| Cause | Change |
| --- | --- |
| Each paced datagram and each timeout had its own wake-up | A link that has never been congested has a tolerance of a fifth of its round trip |
| On loopback, pacing asked for wake-ups microseconds apart: 56,000 steps for one interval's acks | Pacing has a granularity of 1 ms, as in quic-go. The same acks take 340 steps. |
| Answers were read every 1/64 of a timeout, although nothing waited for the window | Up to 125 ms, and at most half of what the round trip lacks to its target |
| Any relayed ack or sync reply stopped a follower's batching for 9 s | Only relayed requests do |
| A node woke for its own heartbeat, and for each of two leaders' | All are aligned on the center's clock |
| Records that no receipt waits for were fsynced every 0.8 s | Every 3.2 s. The release waited up to 3 s. |
| An idle node woke every second to look for a step of its clock | It notices at its next work. Its wall clock decides nothing. |
| Each heartbeat subtracted slot sets bit by bit: 2% when saturated | By bytes |

The versions of one row ran at the same time on an overloaded machine, once each, so compare within a row. Figures are µs per report.

| Change | Scenario | Before | After |
| --- | --- | --- | --- |
| Tolerance, fsync period and idle wake-up, not measured apart | A tenth of `stand-in` | 286 | 212 |
| Those, the granularity and the 125 ms | The same | 329 | 232 |
| Alignment, relayed replies and slot sets, not measured apart | The same | 240 | 182 |
| All | `cellular` | 1,103 | 673 |

The granularity and the 125 ms took a third of `saturation` from 38 to 31 µs, in consecutive runs. Alignment cut the wake-ups of the burst
from about 900 to 580 in 10 s.

The simulation delivered each datagram at once, so it had never tested the batching. `Output` now says only whether datagrams can wait, and both shells follow it. Nine radio cases
of 16 seeds were no worse, and `TestSeeds` had 6 failures in 1,200 seeds against 5.

Three alternating runs on a 32-core machine that ran nothing else, in µs per report. They precede the last changes to the radio rules, and the bound on the 125 ms.

| | `511d4af` | With these changes | Target |
| --- | --- | --- | --- |
| A third of `saturation` | 24, 24, 29 | 28, 32, 33 | 18 |
| `stand-in` | 168, 166, 169 | 182, 168, 140 | 70 |
| `cellular`, at the same time as `stand-in` | 1,680, 1,728, 1,745 | 745, 353, 374 | |

The host was contended in the third pair of `saturation`, and in the first run of the other two with these changes. One later run of `cellular` on an overloaded machine took 867 µs.

### What failed

- Reading every 2 ms while a follower relays requests, to keep their round trips exact. Behind a NAT some request is always relayed, and `cellular` was back at 950 µs.
- Batching only while the smoothed round trip is low. With jitter, the last answers to a burst are the slowest, so the link seemed to queue just when its acks were due,
  and they went out three at a time. Such a link now gets bursts of 1/16 of its round trip.
- Asking for no report while reports keep arriving. A saturated leader requests the last tenth needlessly, at an estimated 1.3 µs per report. But a total is sealed only
  once it asks, so complete totals were 0.25 s later, and two scripts failed.

### What remains

Saturated, in µs on a busy machine: 5.8 to decode a point, 5.7 in `sendmmsg`, 2.1 to receive, 2.1 for tags, 1.4 to interpolate and 1 for offsets. That is already the target of 18.
Going below it takes our own field arithmetic or HMAC ([library-cryptography](library-cryptography.md)), or a longer report.

At the usual load, most wake-ups are now heartbeats. A period above 0.4 s would lose more reports with a leader, and was not tried.

`cellular` is not the simulator's fault, although its delayed backhaul runs inside the fog process and takes 4 to 5% of the profile. Each report needs a receipt, so
the four nodes fsync 30 to 50 times a second instead of 1, and confirm each batch. Each meter also polls for its ack, at a time of its own. The figure is further raised by its
divisor, the acked reports, which are 5 to 7% fewer than the included ones when the run ends.

The 100 MB in `stand-in` is its busiest node. Two thirds of a large node's heap are the store's tables, mostly 672 B of share offsets per meter. In a tenth of that fleet the median
node had 60 MB, of which 39 MB are shared pages, mostly the binary's.
