# Replacing failed fog nodes without an operator

## Problem

A dead replica stayed assigned until an operator drained it. In the independent fault test, a mesh that lost all three read `no_leader` for 25 intervals beside three idle nodes.
Behind a NAT even the operator could not help, except by a node at an old address: no datagram of either side reached the other (`k3-dark-meter-stays-missing`).

## Who decides, and from what

| Option | Against it |
| --- | --- |
| A daemon of the operator that calls `mesh set` | One more service with an operator's certificate, which itself needs failover |
| The fog leader asks for a new follower | A mesh without a replica has no leader. |
| Last contacts in the ledger | A log entry for each poll, and times from wall clocks |
| **Each center node times the requests on its monotonic clock, and the Raft leader proposes** | A leader that has just started waits four intervals. |

Center nodes already tell each other of requests, for the status. Whatever makes a node's own observation doubtful restarts it: a gap between its rounds, a restore, a step of the time, or more than half of the fleet being silent.
That one rule replaces a case for each. A live leader's member list is a second witness, so a node that only the center has lost stays.

A move is `storeMesh`, as for `drain`. Former replicas, route versions and fences therefore needed no change, and fog nodes need not know of repairs.

## What the ledger remembers

I first stored pairs of a failed node and its substitute. Restoring the order of preference after several moves then needed an index in each pair, and every operator's command a rule for each pair.
`Mesh.home_replicas` is the operator's list instead. The substitutes are a set difference, and the list is part of the definition, so the compare-and-swap of `mesh set` covers it.
A substitute is appended, so a survivor that the meters know becomes the primary.

The worst case is a wrong move: three replicas that are cut off from the center, and still hold their meters. Waiting four more intervals for their return would be worse than no repair.
A mesh whose meters have reached no substitute therefore takes its home replicas back at once, and keeps one substitute for any meter that has just found it.

## How a meter finds a mesh without a known replica

| Option | Against it |
| --- | --- |
| Standby nodes as further replicas of the route | Every firmware would cycle its retries through them, and a failover behind a NAT depends on those retries. |
| A route format with standby nodes | Two signed routes for each neighborhood, and route files that depend on the firmware. A change of the list makes the whole mesh sync. |
| Addresses in the deployment file | Existing meters lack them, and nothing keeps them current. |
| **An unsigned list of rendezvous nodes in a sync section of its own** | One more exchange for each meter and epoch |

Every fog node already redirected the meters of any neighborhood, and meters already took a signed route from anybody once six datagrams were unanswered. Only the first address was missing.
The list is a function of the mesh's number, so it has no state. It has no capability bit, because no server acts on it. A flag in each sync reply says that a list exists.
At first meters inferred that from the confirmation of their capabilities, and polled daily for a list that a deployment of three nodes never has.

## What failed

| First version | Seen in | Fix |
| --- | --- | --- |
| Nodes that stopped together moved in two rounds, because their last polls differed | Two route changes within a second | A move waits up to an eighth of an interval for a node that is about to fail. |
| The leader queued its reply to a probe, and its route notices, behind the window | 10 meters recovered, and 500 never did: 4 had reported after three intervals. Meters drop the requests of an unknown replica, so the window never opened. An operator's forced change had the same fault. | A replica answers a probe at once, and notices bypass the queues while a total from before the change is unsettled. |
| The seal took a meter that still lacked the route for a dark one | 1 of 10 meters left out behind a NAT; 15 of 200 on a channel without probes | Totals with missing meters wait until the cutoff of the second close, and notices repeat 16 times per interval. |
| Every meter fetched its list right after key setup | An unfetched roster change on a full mesh with intervals of 150 s failed 56 of 80 seeds, against 17 of 80 before | Only the first list on a link with spare capacity is urgent, and the others are spread over a day: 11 of 40. |
| A move changed the mesh key, as a drain does | One of 748 random seeds. With 1,000 relaying meters the next total then had 247 of 500 reports at its deadline: meters learn of a route only in the next collection, and the fog refused their relayed reports. | The key derives from the home replicas, and that total takes 35 s like the others. A former substitute keeps the key [until it is drained](independent-check-self-repair.md#privacy). |
| A returned primary led at once | With the key kept, 4 of 216 seeds had a late total. Relays carry share requests with the leader's own tag, which no holder knew yet. | A primary takes its mesh back only after three intervals. |
| Two moves of one mesh gave the same metric series | Reading; it would have failed the whole scrape | Each series is emitted once. |

I had assumed that the existing test of three replaced replicas covered the leader's side. It has ten meters, too few to close a window.

## Figures

Time from the move until the first lost total is published, with 200 live meters at the default timing (`TestLargeMeshOutlastsTheLossOfAllItsReplicas -v -seed-factor 3`):

| Link | With probes | Only route notices, as for `20d2da5b` |
| --- | --- | --- |
| Fast | 60 to 132 s | 116 to 122 s |
| Behind a NAT | 314 to 375 s | Never |
| One channel | 223 to 276 s | 375 to 579 s |
| Multi-hop | 475 to 1,003 s | 886 to 1,005 s |

If any meter is dark, the totals wait for the second close, which is 15 to 30 minutes after the move. With 2,000 meters on 250 kbit/s, with and without a NAT, all were published then, with every live meter.
The four intervals of detection are the larger part of the outage.

`BenchmarkPlan`, with a third of the nodes failed, on a busy machine: 6 ms for 1,200 nodes, 79 ms for 12,000 in 12 failure domains, and 94 ms for 12,000 in as many.
The old `chooseNode` scanned every node for each replica. `placement.Fleet` keeps a tree for each domain and a tree of their least loaded nodes, and provisioning uses it too.
The loss of 100 of 1,200 nodes takes 51 rounds, of which about 21 fit into an interval's idle period.

## What remains

- Behind a NAT, the firmware of `20d2da5b` cannot find three substitutes. Its mesh is no worse off than without the repair.
- Meters stay with replicas that answer them but lack the center. Probing in that state would add load to every center outage.
- An operator's change of the home replicas still changes the mesh key, with that cost on a relayed mesh. Fog nodes could accept the previous key for a few intervals, which a distrusted node would have too.
- The center does not know which fog nodes a mesh can reach. As in [placement](placement.md), it assumes all.
