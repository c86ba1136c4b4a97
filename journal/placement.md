# Placing replicas

## Problem

A neighborhood's first replica is its own substation. The other two can be anywhere, and three goals
compete: no failure domain may hold a majority of a group; load should be even although substations are
not; and each fog node should have few peers, because every peer costs two TLS connections, heartbeats,
and a separate replication batch.

## Options

Input: 1,200 nodes in 12 domains of 100 consecutive nodes, and 4,800 neighborhoods with log-normal
sizes (mean 496) on random substations. This is `newFleet(1200, 12, 3)` in
`internal/platform/placement/placement_test.go`. Load is meters replicated per node; its mean is 5,950. The
busiest substation has 6,144 meters of its own, so no placement can go below that.

| Backups are | Highest load | p99 load | Peers, mean / most | Groups that one domain stops | Time |
| --- | --- | --- | --- | --- | --- |
| The next two nodes (a ring) | 12,214 | 11,166 | 4.0 / 4 | 4,800 | 0.2 ms |
| Random, in other domains | 13,204 | 11,089 | 23.7 / 48 | 0 | 0.8 ms |
| Least loaded, for each neighborhood, largest first | 6,144 | 5,985 | 21.4 / 31 | 0 | 215 ms |
| Least loaded, for each substation, in file order | 10,132 | 9,079 | 5.7 / 13 | 0 | 33 ms |
| **Least loaded, for each substation, largest first** | 6,323 | 6,312 | 5.8 / 8 | 0 | 37 ms |

The ring fails because a utility's list is sorted by region. Interleaving the domains first would cure
that, but not its load.

Each change by itself: choosing per substation instead of per neighborhood cuts peers from 21.4 to 5.8
and costs 3% in highest load. Placing the largest first cuts the highest load by 38%.

## Choice, and its cost

The last row. When a node fails, all its leadership moves to one backup instead of spreading over many.
That backup already stores every report of those groups, so it gains only the combining and recovery.

One function, "complete these groups and move nothing", serves provisioning, new neighborhoods, draining
and going from three replicas to five. It never rebalances by itself: every move costs a view change and
a route download by 500 meters. A new node fills as neighborhoods are added, drained or reassigned.

Placement knows nothing of radio reach. It assumes that a mesh's gateway routes IP to any fog node.

## Two mistakes

`node drain` first returned once the old node was no longer needed. The manual's own output then showed
`SERVING 2` for every group: the old node was dead, so the survivors had already formed a view without
it, and the new node had not joined. A second drain or a restart could have taken the majority. It now
also waits until each new replica is in the active view.

The same run replaced two of three replicas within seconds, and only luck left the third. Meters learn a
route from a replica that they already know, between bursts, so a third drain would have cut them all off
until someone visited each one. The ledger now records when each replica joined, and a change that keeps
none older than three intervals needs `--force`.

## Meshes

Replica lists now belong to meshes, so "for each substation" is no longer a merging step inside placement, and that step
is deleted. The open question was who creates a mesh.

| Option | Problem |
| --- | --- |
| `init` and `node add` create one for every substation | A spare node gets replicas and a leader for no meters, and placement does not know the load yet. |
| The proposal of the first neighborhood carries a numbered mesh | Two proposals that are planned before either is applied take the same number. Signed files of the releases have no mesh. |
| **The center creates it with the first neighborhood that names the substation's node** | The radio settings must travel with the fog node's definition. |

Moving a neighborhood to another substation used to keep its backups. It now takes the other mesh's whole list, which its
meters may not know, and is then refused. `mesh set --nodes` lets an operator give both meshes a common replica first. A
mesh that the move creates starts with the neighborhood's old backups.
