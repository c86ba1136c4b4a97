# A fog node is components, and package node only connects them

**Problem.** Of 288 commits that changed code between two releases, 83 touched `fog/node` and 49 `fog/collection`. A typical fix added a field, a predicate and a small
file to `node.leader`, which reached 128 methods in 26 files. Every type had a pointer to `Node` or `leader`, so any line could write any field. `leader.advance` wrote the
poll time of the center's client, and a neighborhood wrote its leader's dirty flags. Faster collection could not be built safely on that.

## Method

Each simulated run has a digest of every event's time, and of every datagram, envelope and log entry. `compare-digests.sh` compares two commits in about a minute.
Each move had to keep the digests of 200 seeds and 6 radio runs. The split of the leader also kept those of 172 scripted runs with faulty meters, revocations and dropped epochs,
which the seeds do not draw. Every move passed at its first complete build. The three changes of behavior are commits of their own, and [total-states](total-states.md) and
[totals-by-events](totals-by-events.md) judge two of them. The third refuses the share offsets of unsupported firmware.

The moves were scripts that cut declarations by name. Fixes that landed meanwhile were ported by running the scripts again on the newer commit, and the digests then proved the port.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How does a component state its deadline? | It calls `WakeBy` on a shared `wakeup.Timer`. | Returning a deadline from every method. Many arise in callbacks, such as a reply that waits for the window. |
| How does a neighborhood tell its leader of a change? | It records the event in a `replica.Term`, which the leader drains. | An observer interface. Its only implementation would be the leader, so the cycle would remain. |
| Where is a leader's state for an epoch? | In `served.Epoch`, and in each component's `EpochMap`. A `served.Meter` carries the pointer. | A pointer in the roster cache, as before. It kept the state of an ended term alive. A lookup by epoch for each use would return nil for a reply that is still queued when its epoch is dropped. |
| What do components share? | `replica.Host` for a node, and `served.Mesh` for a term. Each holds only lower layers. | One interface for each dependency. Each would have one implementation, and hide which code runs. |
| Do components return actions? | A total does. The others call the layers below them, which only queue output. | Actions everywhere. The order of datagrams within a step depends on the window, so the caller would have to interpret every action at once. |

## Result

| | Before | After |
| --- | --- | --- |
| Lines of `node` | 6,049 | 916 |
| Methods of `node.leader`, `node.Node` and the neighborhood's type | 128, 68, 53 | 12, 31, 34 |
| Methods of the total's types | 53 in `collection`, and those in `node` and `leader` | 55 in `total.Total` |
| Largest type of the fog | 128 | 75 (`diagnosis.Session`, unchanged) |
| Code lines of the fog's packages, without comments, imports and tests | 10,108 | 11,498 |

**The estimate of a smaller fog was wrong.** The design review expected 13% fewer lines in `node` and `collection`. A move deletes no rule, and packages need constructors,
accessors and interfaces. The increase also contains the schedule of totals, the invariants, the metrics, and features of other changes at that time. Lines will go when rules do.

## Fog CPU

CPU per report on real processes, in alternating runs on an otherwise idle machine with 32 cores. The later commits also contain the other changes since `20d2da5b`, so this does not isolate the split.
All runs published every total without a violation.

| Scenario | `20d2da5b` | `5ee4e167` (three runs), then `c2a573b1` (four runs) |
| --- | --- | --- |
| 500 meters on a relayed mesh of 150 kbit/s, at five times real time | 1,021, 950, 1,032, 1,052, 1,164, 1,083, 1,062 µs; median 1,052 | 1,124, 1,052, 1,011, 1,052, 1,134, 1,103, 1,001 µs; median 1,052 |
| `saturation` with 100,000 meters | 34.0, 30.7, 33.7, 33.2, 37.6, 34.1, 33.3 µs; median 33.7 | 40.1, 34.9, 34.1, 36.1, 37.5, 41.0, 36.6 µs; median 36.6 |

**The mesh is unchanged, and the saturated fast link costs 9% more.** In one process, a replayed datagram takes 1.0 µs against 1.1 before, so the added layers cost nothing there.
A step after a datagram takes 0.6 to 0.9 µs more, for the detection of changed inputs and the heap. A step without an event is [much cheaper](totals-by-events.md).
The rise is not explained. One profile of each program with 20,000 meters had 2.0 s of samples in both. `Step` and `HandleDatagram` had 0.99 s against 1.16 before, and the garbage collector 0.20 s against 0.05,
which is too few samples to conclude. The next step is a bisection, with a heap profile.

**What remains.** The shared types of `replica`, `rostercache` and `served` have exported fields. Other packages write a few of them: the counters, the events of a `Term`,
what the center has confirmed in a config, and `HasDiagnosis`. Acks, addresses and quarantine are tested through a whole node, and have no unit tests of their own.
