# Link models, and their check against the kernel

## Problem

The simulator charged airtime for UDP payload only, had no NAT, and joined nodes over loopback. It counted latency from a
meter's first transmission, so a fog that schedules reports could have hidden any wait. Release `cd17f01` passed every scenario,
and we had no way to see what it does on a real link.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| Where is the backhaul's delay? | In the dialing fog node, both ways, with one round trip before the connection opens | `netem`: it needs root, and the test kernel lacks it |
| How are its bytes counted? | In a memory-mapped file | A report at exit: SIGKILL loses it |
| How does multicast arrive? | The mesh's group is a socket of the simulator, which charges it once and draws each meter's loss | Real multicast: thousands of meters share a socket |
| When does a NAT binding open? | When a datagram has passed the radio | At transmission: a lost datagram would open it |
| What is live and included? | Readings that are both available by the cutoff and included | All included readings: a straggler would hide a lost meter |
| How does uncapped key setup stay quick? | The operator states the rate after it | Stating it at once: the fog would pace 12 MB at 60 kbit/s |

## The release on these models

One run each, with the release's fog and meters. `scale/mesh-storm.yaml` has a calm interval and then a storm with a crash:

| kbit/s | 60 | 100 | 150 | 250 |
| --- | --- | --- | --- | --- |
| On time, of 8 | 0 | 0 | 6 | 8 |
| Never published | 4 pending | 1 withheld | 0 | 0 |
| Slowest total (s) | 367, or never | never | 122 | 91 |
| Live meters included | 99.95% | 94.1% | 93.8% | 97.0% |
| Airtime offered (s) | 2,070 | 1,131 | 651 | 346 |
| Dropped (s) | 1,555 | 796 | 430 | 212 |
| Carried: first deliveries and share exchanges (s) | 124 | 81 | 55 | 33 |
| Carried: repeats (s) | 273 | 177 | 119 | 74 |
| Carried: acks (s) | 89 | 60 | 40 | 24 |

At every rate, a quarter of the carried airtime was useful.

| Scenario | Result |
| --- | --- |
| `scale/cellular.yaml` | None of 16 replica groups was complete after 2 minutes, so no meter started |
| The same with a 300 ms round trip | 28 of 32 on time; the slowest took 216 s |
| The same without a backhaul delay | 28 of 32 on time; 215 s |
| First key setup of 2,000 meters at 150 kbit/s | 2 had finished after 4 minutes, and 8 after 11 |

Our first storm figures were unfair to the release. Stating the rate raised the route version, so every meter synchronized during
interval 0: 30 to 182 s of airtime that a real mesh would not have spent. The division by class showed it. The table is from runs
that state no rate, as the release has no such setting.

The same step then made version 2 fail: 4% to 33% of the meters had taken their generation from a fog node with an older route, and
held back their reports until they had synchronized. A meter that stores a route now computes the generation from what it holds.

## Against the Linux kernel

`scenarios/kernel/run.sh` puts 200 `fogsum meter run` processes, three fog nodes and a center in network namespaces, with an IPv4
backhaul. `mesh` has IPv6 multicast and one `tbf` queue of 40 kbit/s with 160 B of overhead for both directions. `nat` has
masquerading with a 6 s timeout. Both lose 5% each way and run five times as fast as real time. In the second interval, 16 meters
stop and the leader is killed. `mesh.yaml` and `nat.yaml` are the same for the simulator. Three runs each:

| | Kernel, mesh | Simulator | Kernel, NAT | Simulator |
| --- | --- | --- | --- | --- |
| Calm total (s) | 15.2 to 15.6 | 16.0 to 16.2 | 6.5 to 6.6 | 6.5 to 7.6 |
| Storm total (s) | 18.5 to 19.2 | 19.5 | 9.0 to 9.1 | 9.0 |
| Live readings left out, of 1,152 | 2 | 0 | 0 | 0 |
| Carried airtime (s) | 30.2 to 30.9 | 30.1 to 30.2 | | |
| Datagrams dropped by the queue | 2 to 30 | 0 | | |

Times agree within about 5%, and airtime within 3%. The kernel drops a few datagrams and loses a few live readings where the simulator
does neither. We did not find out why; the machine was heavily loaded, and a late process sends out of turn.

The check found two faults that neither simulator could show:

- **Multicast left through the backhaul.** For IPv6, Linux ignores a socket's address when it selects the interface. No multicast
  datagram reached the mesh, and both totals were pending at the end. The fog now sets the interface, and a hop limit above 1.
- **Probes filled the mesh.** A token bucket passes the first frames at once, so the measured timeout fell to 58 ms. A round of probes
  takes 386 ms of airtime, and unanswered rounds repeated at the timeout: they booked 9 s, and 3 of 4 runs missed the deadline. The
  simulator serializes every frame, so its timeout never got that low. Rounds are now at least twice their airtime apart. We first
  blamed adjacent dark meters for the extra probes; spreading them out did not help, and a packet capture showed the cause.

The test kernel has neither `netem` nor multicast routing. So delay, jitter, the backhaul's round trip, a multicast cost above 1 and
the hop limit were not checked against it. Neither side has hops or collisions.
