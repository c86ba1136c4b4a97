# The simulator's architecture

The problem: 2.4 million real meters and 1,200 node processes on one machine that allows 20,000 file descriptors per
process and 32,768 threads, in under 10 KB per meter. Figures are single runs on a 32-core AMD EPYC VM that other work
kept at a load average of 30 to 90.

## Event loops, not a goroutine and a socket per meter

A socket per meter fails at 20,000 meters, so it was not built. Nor was a goroutine per meter: its stack would be added
to 5 KB of state, and the meter is a state machine that does not need one. Meters are split into contiguous ranges. Each
range has one socket, one timer heap and one loop, and the datagram's header names the meter.

Each socket has a second goroutine that only drains it into memory. A holder's answer takes about 100 µs, so the loop
alone would leave the share requests of a cutoff in the kernel's buffer. A range has at most 16,000 meters, or about
2,000 such requests.

A heap profile of 240,000 ElGamal meters showed 5.0 KB live per meter: 1.9 KB of holders' pads, and 0.2 KB that is the
simulator's own. Resident memory was 11.2 KB, because the garbage collector doubles the heap. Fleets of 50,000 or more
therefore run with a headroom of 40%. With it, 200,000 meters peak at 7.9 KB each on an ideal radio, and on the
stand-in's slow radio at 11.4 KB (ElGamal) and 14.0 KB (Paillier). The likely cause, not profiled, is that more
neighborhoods are in key setup at once, each with its shared tables. [key-setup.md](key-setup.md) has the profile and the fix.

**A slow simulator flatters the system.** On a saturated machine the meters sent late, so the fog nodes got less than the
stated rate, and nothing in the record showed it: `first_sent_ms` was true. The summary now has `simulator_lag_max_ms`.

## Time

Waiting for a real interval boundary costs up to 15 minutes, and the roster's first interval must be chosen before key
setup, whose duration is unknown. So every clock starts three hours before the first interval and steps forward once.
The meters' monotonic timers step too, so their timers stay consistent with the wall clock. The same step makes a saved
fleet reusable: its clock resumes where it was saved.

## Key setup

| Finding | Change | Gain |
| --- | --- | --- |
| 95% of 200,000 meters were done at 42 s, and the last at 103 s. A lost chunk kept its slot in a holder's download window, which decayed from 4 to 1. | The meter frees the slot. | See roster-delivery.md. |
| With 15-minute intervals, no group formed for 30 s: fog nodes had started before the rosters existed, and waited for their next poll. | Start fog nodes after enrollment. | Up to 1/30 of an interval. |
| Holders share 7.5 MB of public tables per neighborhood until the last is done. | Start a neighborhood's holders first. | Not measured alone. |

In a profile of 40,000 meters, setup costs the simulator 2.9 ms per meter. 75% is key agreement, 3% is sockets and 1% is
enrollment, so little is left to gain outside the cryptography.

## Faults without privileges

Partitions by firewall or network namespace need root, and a TCP proxy per link would add a hop to every measured
message. Instead the dialer's end of each connection holds back each direction separately, including the close, and
releases the bytes in order. Refusing connections would have been simpler, but it tells the peer at once, which is the
easy case for a failure detector.

## Ports

Asking the kernel for a free port fails across a restart, because another run can take it while the node is down. A
private loopback address per run works only on Linux. A run instead owns blocks of 32 ports below the ephemeral range by
listening on the first port of each, which the kernel releases even after SIGKILL.

Still, 4 of 16 parallel runs failed with `address already in use`. The first guess was a race between two reservations,
but reading the code showed none. What it did assume is an ephemeral range from 32768. In a network namespace with the range
16384 to 34000, a single run of 40 fog nodes gave the same error in 1 of 3 tries. The machine that first failed turned out to have
16384 to 32767. Choosing ports outside the configured range fails where it is 1024 to 65535. On Linux, a run instead keeps
each TCP port bound with `SO_REUSEADDR`, without listening: the kernel skips it, the node can listen, and a dead node still
refuses connections. Then 3 of 3 tries passed. Simulated meters at first rejected ephemeral UDP ports inside the blocks,
which left that machine none, so they now choose a port above the blocks themselves.

## Observation

One feed with failover would charge the client's own timeout to the system whenever its center node is paused. The
simulator follows every center node's feed and takes the first sighting. The included lists are about 15 times larger
than the rest, so they are fetched afterwards, and both reads are recorded if their signatures differ.

## Several machines

Every host follows the whole fault schedule by itself, so the coordinator needs only barriers, credentials and the
identity of the center's leader. A host that lost power asks for the same data again. It bootstraps a center node only
if it has never reported that it started, so a replacement cannot found a second cluster.

The fleet's full record is hundreds of megabytes. The check has two stages for that reason. Exactness, acks and privacy
need the readings but no faults, and run on the meter host. Freshness needs every host's faults but only one line per
total, and runs again after the merge.
