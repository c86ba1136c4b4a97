# Link models, and their check against the kernel

## Problem

Release `511d4af` was tuned on one shared channel with independent loss, and passed it at 60 kbit/s. A Wi-SUN mesh is not that. Its
meters reach the border router over several hops, most of the router's children cannot hear each other, and a dark meter takes its
descendants with it. We had no way to see what the protocol does there. Loss, NAT and multicast were also written twice, once in each simulator.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| How detailed is the mesh? | Frame by frame: backoff, carrier sense, collisions, acks, retries, route repair | A rate and a delay for each hop: it cannot collapse, and collapse is what decides the design |
| One model or two? | Package `radio` on an abstract clock, under both simulators | A model in each: they had drifted apart on duplicates, and on when a NAT binding opens |
| How does it keep real time? | Each shard runs its links on a virtual clock, up to the present. Lag delays a delivery, and changes nothing on the air. | Events at the time of the wall clock: a 1 ms timer is as long as a backoff slot |
| How does a fog node see collectors? | A mesh's collectors use different sockets, and the simulated host maps each port to a /64 | Addresses in 127.0.0.0/8: they work only on one Linux machine |
| How do seeds of 10 meters get hops? | A disc of radius 2.5, and all times divided with the timing | The real density: up to 148 meters are then all children of the border router |
| Neighbor lists? | None. A search of 1,000 nodes is needed only for the tree and for a repair. | Lists of about 66 pointers: 1.3 GB for the fleet |
| Where is the backhaul's delay? | In the dialing fog node, both ways | `netem`: it needs root, and the test kernel lacks it |
| What is live and included? | Readings that are both available by the cutoff and included, also if the mesh has cut their meter off | All included readings: a straggler would hide a lost meter |

The parameters ([docs/simulator.md](../docs/simulator.md#multi-hop-meshes)) were fixed in a prototype before the protocol was written. On 24 random
meshes with 4,000 datagrams and a storm each, the model delivers every datagram at the same nanosecond as that prototype.

## What one border router can receive

`go run ./experiments/meshcapacity`: 2,000 meters, evenly spaced datagrams for 2 minutes, 3 seeds. Saturation is the highest load that
loses under 2%. The roofline is the router's airtime outside the broadcast dwell, without backoff or collision. Frames per second:

| Load | kbit/s | Roofline | Saturation, one quadrant at a time | Saturation, from all directions | Goodput at 1.5 times the last |
| --- | --- | --- | --- | --- | --- |
| Unasked reports | 50 | 18.5 | 6.3 | 2.6 | 0.6 |
| | 150 | 52.9 | 20.1 | 8.5 | 0.9 |
| | 300 | 98.9 | 41.5 | 17.8 | 3.1 |
| Requested reports | 50 | 9.8 | 4.5 | 2.4 | 0.3 |
| | 150 | 28.0 | 14.0 | 7.9 | 0.8 |
| | 300 | 52.2 | 24.0 | 15.7 | 3.6 |
| Requested bundles of 10, from the first hop | 50 | 4.7 | 2.9 | 1.6 | 1.3 |
| | 150 | 13.9 | 8.0 | 3.3 | 2.0 |
| | 300 | 26.7 | 14.4 | 5.3 | 2.5 |

- Hidden terminals set the limit, and not the queue. Half as much again as saturation leaves a tenth of it, because each frame is tried 20 times.
- A request costs almost nothing once senders come from all directions (7.9 against 8.5), because it takes the place of a collision.
- Bundles carry 3.4 to 6.7 times as many reports. The roofline promises 5.

If reports may take 100 s, the roofline at 50, 150 and 300 kbit/s is 980, 2,800 and 5,200 meters on request, and 4,700, 13,900 and 26,700 in bundles.

## The release on this model

Totals of 20 seeds that were published within 120 s with 99.5% of the live meters. Neighborhoods are interleaved, readings arrive over 30 s, the cutoff is 70 s, 8% of the
meters go dark, and the leader is killed in the first 85 s. Each figure is for the best `rate_kbps` that we tried, which an operator would have had to guess.

| kbit/s | Unicast: largest mesh with 95% | Next size tried | Multicast: largest mesh with 95% | Next size tried |
| --- | --- | --- | --- | --- |
| 50 | 100 | 140: 10% | 100 | 120: 85% |
| 150 | 140 | 200: 15% | 300 | 350: 65% |
| 300 | 140 | 200: 25% | 600 | 700: 90% |

With unicast the release fails as soon as there is a second hop: an orphan that is only polled does not repair its route. The best rates were far below the radio's,
12 to 15 kbit/s at 150 and 25 at 300. Our first guess, the measured saturation, was too high: 300 meters at 150 kbit/s pass 30% at `rate_kbps` 25, and 95% at 15.

## Cost

The first version made a closure for each event: 173 allocations and 6.7 KB for one request and its report. For the fleet that is over 15 GB of garbage per interval, on a
heap that takes seconds to scan. A frame is now a pooled state machine: 13 allocations, 0.4 KB, and 1.2 µs for each attempt instead of 1.5. The results did not change.
A tree of 1,000 meters takes 12 ms to build, and 113 B per meter. On a hundredth of `full-fleet-multihop.yaml` the model took 9 of the simulator's 55 core-seconds in 310 s, which makes 3 cores for the fleet.
With every mesh collapsed it would be 9.

## What only real processes showed

Without `cap_setup`, key setup runs on a link without a limit. The deterministic simulation restarts its fog nodes after key setup, and so hid what they had learned from it.
On real processes the first closed-loop fog kept that window, sent 4,200 requests to 1,000 meters in 10 s, and published nothing for two intervals. The `*-new-limit` cases now do the same.

The same runs showed that every holder sent its first poll at the first close. With 2,000 meters those 260 polls and their retries collapsed the mesh for 100 s.

The simulator steps all clocks by three hours after key setup, and a meter trusts its roster only for one interval after a contact. A hook in the meter used to hide that. Restarting
the affected meters instead changed their first interval. Now the simulator adds whole intervals to the time at which a meter in key setup hears from the fog.

## Against the Linux kernel

`scenarios/kernel/run.sh` puts `fogsum meter run` processes, three fog nodes and a center in network namespaces, five times as fast as real time.
`channel` has 200 meters on one `tbf` queue of 60 kbit/s, and `nat` has them behind masquerading with a 6 s timeout. Both lose 5% each way. In the second
interval, 16 meters stop and the leader is killed. `channel.yaml` and `nat.yaml` are the same for the simulator. One run each, on a loaded machine:

| | Kernel, channel | Simulator | Kernel, NAT | Simulator |
| --- | --- | --- | --- | --- |
| Calm total (s) | 11.4 | 12.3 | 2.5 | 2.1 |
| Storm total (s) | 18.7 | 19.4 | 9.0 | 9.0 |
| Live readings left out, of 384 | 0 | 0 | 0 | 0 |
| Carried airtime (s) | 44.9 | 41.9 | | |

The channel first had 50 kbit/s, scaled from 2,000 meters on 100 by their number alone. That forgot that 200 meters have as many holders as 500. At that rate, with an
earlier fog, one kernel run passed and one took 38.5 s for its first total, with 901 drops, where the simulator took 17.1 s. We suspect the token bucket (below), and did not repeat it.

In `relays`, 84 meters route for each other, three hops deep, and take the kernel's default router as their parent. Just before the second close a relay with 20 descendants
is destroyed, and 8 s later its children get a new default route. The totals were exact, with 84 meters after 1.9 s and with all 83 live ones after 9.2 s. The bridge counted 1,712 link-local datagrams, and 733 that had crossed three routers.

With protocol version 2 this check found two faults that neither simulator could show. Multicast left through the backhaul, because Linux ignores an IPv6 socket's address when it selects the interface.
And a token bucket passes its first frames at once, so the measured timeout fell to 58 ms and probes filled the channel. The simulator serializes every frame, so its round trip never gets that low.

The test kernel has no `netem`, and a bridge has no collisions. So delay, jitter and the multi-hop model's link layer were not checked against it.
