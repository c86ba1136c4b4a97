# Splitting the collection into liveness, scheduler and linkmode

## Problem

`fog/collection` had one `Mesh`, one `Collector` and one `Meter`, whose fields any of 30 files wrote. Three symptoms made a change unsafe:

- `missCount` was failure detector, backoff exponent and priority at once. Seven files assigned it, and compared it with 4, 6, 11 and 28.
- The order of traffic was spread over a method of the leader and the order of constants, and seven files used the congestion window.
- `HasNAT` was tested in 25 places of this package. To learn how a mesh behind a NAT works, one had to read all of them.

The fixes for [overloaded meshes](bugs/collection/nat-mesh-collapses.md) showed the cost: one scenario needed changes in eight files of the package.

## Decision

| Package | Owns | Interface to `collection` |
| --- | --- | --- |
| `liveness` | A meter's misses and timeouts, its five states and its backoff | Events such as `RecordMiss`. No field is exported. |
| `scheduler` | The queues, the window, the state of each report request, and one table of priorities | `Meter` for its callbacks, and `Producer` for shares and diagnoses |
| `linkmode` | Send times, polls, and every wait for meters that no request reaches; the progress of a head | `Mode`, with read-only views of the mesh and of a total |

`collection` keeps what needs all three: which report to request from which meter, and the evidence for a seal.

Each move had to reproduce the trace digests of 200 seeds and 6 radio runs. The invariants of all three packages are checked after every step of the unit tests, and of every simulation with up to 100 meters. With more, a visit of each meter in each step would dominate the run.

## Options that lost

- **A stored liveness state with one transition function.** The threshold between suspected and unresponsive changes with the link's loss, without any event at the meter. The state is therefore computed from the misses, and only the detector changes those.
- **A state for key setup.** A meter in key setup is also suspected or unresponsive, and both matter, so it is a time beside the state.
- **Selecting Relayed once per mesh.** No setting says whether meters relay: it depends on each one's firmware. NAT or not is selected once, and a mesh without a NAT is Relayed while it has a head.
- **A generic scheduler over the meter type.** An interface of five methods does the same, and lets its tests use a fake meter.

## What is left

`Mode.NeedsBinding` still selects four rules in `collection`: the echo to a holder, the acks to a collapsed mesh, lost echoes and the inherited prefix. The polls of holders stay in `collection/polls.go`, because they read every total.
Outside the collection, `ack`, `address`, `metersync` and `leadership` still ask `HasNAT` of the replica's mesh.
