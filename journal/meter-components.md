# The meter's components

## Problem

`meter.Meter` had 277 methods, and any of them could write any field. A sync's state was five booleans and seven pointers that may be nil. `HasNAT` was on 28 lines of 12 files. The state machine shared its
package with sockets and files, and reached a YAML parser through `deployment` and `trust`. Nothing checked that its memory agreed with its storage.

## Options

| Option | Verdict |
| --- | --- |
| Small types in the one package | The compiler would enforce nothing, and the short files of the package had already shown that convention does not hold. |
| Packages that call back through an interface which `Meter` implements | That is a pointer to `Meter` under another name. Only `relay` has such an interface, and `transmit` implements it. |
| Pure components that return lists of actions | Every draw of jitter would move, so no trace could be compared. The gate, the history and the keyring do return their records, because several of them share a commit. |
| **Layers, each with pointers to those below it** | Chosen. `machine` constructs them, and no import cycle can compile. |

The plan was to move one part at a time, beginning with the transmissions. That was a wrong guess. A backoff reads the pending reports, the gate, the history and the current route, so that part could not move before
everything below it, and only the sync was left above it. All parts therefore moved in one commit, and the wiring in a second.

Three cycles had to be cut:

| Cycle | Cut |
| --- | --- |
| Installing a roster or replacing a key restarts the other syncs, and a sync installs rosters. | `install` and `keyring` report what they have done, and `rosterclient` restarts. |
| A share request starts a sync, and a sync answers the request. | `dispatch` asks `Request.NeedsSync`. The holder knows no sync. |
| A commit asked the gate for the state's version. | `state.Store` derives it from the records of held readings. |

A neighborhood used to carry its poll, its announcement and its session. Each component now keeps its own row in a `membership.Table`. Rows are pruned once per step and not at the removal, because a forward route can
remove the neighborhood whose session is still running. Some fields of `Epoch` and `Neighborhood` remain shared: the confirmed interval, the generation, the share offsets' timer and the last settled interval. Their comments name the writer.

## Link modes

`Directory.SetRoute` selects `Direct`, `Relayed` or `NAT`, and is the only reader of the route's `HasNAT`. `link` and `transmit` index a table of implementations, and `rosterclient` one of four flags.

The first version treated a meter with a topology behind a NAT as `NAT` alone. One of 206 simulations, and 14 random histories, then had another trace: such a meter shortens its retry times at its first final ack, although it
never relays. The rule is harmless, and stayed as a test of the relay's presence, so that the move changed nothing.

## Checks

- `compare-digests.sh` gave the same digests for 206 runs.
- The simulation never steals a key or damages a state, so the package's own tests were also run on both commits, with a hash of every call's datagrams, events, error and wake-up, and of the storage in networks of under 100 meters.
  Of 869 networks, 865 had the same hash. The other four use `crypto/rand` or a port of the system.
- The privacy tests remove each rule by a pattern of source text. Every pattern of the meter had to be rewritten, and each attack again succeeds without its rules. The move had been merged a few minutes earlier, with that test failing.

## Costs

| | Before | After |
| --- | --- | --- |
| Methods of the largest type | 277 | 47 (`rosterclient.Syncer`) |
| Lines without tests | 8,059 | 10,181 |
| Heap per simulated meter, `elgamal` | 6,357 B | 7,164 B |
| One report, three alternating runs on a busy machine | 136, 134, 134 µs | 119, 129, 151 µs |

The design study expected fewer lines. The growth is imports, constructors, comments on exported names, the modes' empty methods and the invariants. The heap holds the pointers between the components.

`Datagram`, `Event`, `Entry`, `MemoryStorage` and `Cache` became aliases, whose comments list the fields or methods. `Time`, `Output`, `Reading` and `Timeline` are converted at the boundary, so that the internal methods do not become public.

`CheckInvariants` takes 0.9% of the random seeds' CPU time. Its first version read the record of every pending report, which was 45% of a simulated week's backlog. It now compares all IDs, and reads eight records at each end.
