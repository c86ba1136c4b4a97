# Rolling upgrades and the cluster version

## Problem

A center node wrote every entry in its own program's format, and a node that met a later format exited. In a cluster of six, one upgraded follower
that received one `token create` stopped the other five, and they stopped again after each restart. The converted records had no way back.
Every release so far therefore began with "stop all center nodes", and totals were pending meanwhile.

## The version is the entry's first byte

The ledger already converted its records at the first entry of a later format, at one log index on every node. So `Metadata.FormatVersion` was a replicated
version, and only the proposer was wrong: it wrote its own number instead of the ledger's. Now only `Finalize` carries a higher one.

| Option | Why not |
| --- | --- |
| A separate version field, raised by a command in format 4 | The release rejects an unknown command and carries on. A node that was rolled back at the wrong moment would diverge silently until the first entry of format 5. |
| Raise the version by itself once all nodes support it | The last restart would end the chance of a rollback, before the release has run at all. |
| Check the nodes' support in the ledger, when `Finalize` is applied | A refused entry would still have the byte 5, and stop a later rollback that replays it. |
| **`Finalize` in format 5, unconditional, with the checks in the proposer** | A node that is rolled back between the check and the commit stops, until it is upgraded again. |

None of the first three was built. The remaining race cannot be closed, because nothing in a new release can prevent the start of the old one. It costs time only.

An empty ledger takes the version of its first entry, and a proposer with an empty ledger writes 5. A center that the release bootstrapped, and that has never had a
command, therefore cannot be upgraded node by node. It has no data and no totals.

## Who supports what

**Center members** are asked at the finalization, over a new connection, by the node that proposes. The clock polls would have been free, but an answer of a second ago may be
from a process that no longer runs. A member that is down blocks the finalization, and so does a learner: it may become a voter at any time.

**Fog nodes** are 1,200, and some are always down, so their support has to be stored. A new field in the registration fails twice: a released center node drops it when it
builds the entry, and a new one could not store it without differing from the release. But the release stores the registration's `version` text, so the text states the support.
A fog node that is rolled back registers again, and the text changes with it. After the finalization the center checks the stored text on every request, and not only the
registration, because that may have been proposed just before `Finalize` and applied after it.

I expected to need a check in `node add`. A new node of the release fails to load its first snapshot, and so never catches up or gets a vote.

## Meter capabilities

Later features need to know, for each meter, what its firmware can do. The statement must be harmless to a released fog node.

| Option | Why not |
| --- | --- |
| A flag in `answer`, or a byte in `report` | The release refuses unknown flags and other lengths. |
| A new datagram type | The release drops it, so it needs its own retries for ever. It would also take one of the two free types. |
| A sync section of its own | One more round trip in every key setup. |
| In the signed epoch key | The release refuses another format, and a firmware update would show only at the next epoch, up to 30 days later. |
| Raise every route version at the finalization, so that all meters sync | 2.4 million syncs at once, and it does not cover later firmware updates. |
| **The `epoch` field of the sync request, which was 0 and is only echoed** | 15 bits. A meter that never syncs states nothing. |

So the reply has a bit for "the center has stored this", and a meter without that confirmation starts extra syncs: within 8 intervals, then after 17 to 48, and then every 49 to 144.
A confirmed meter sends nothing extra. The offset comes from the meter's public key, so a restarted mesh spreads out without a stored timer.

My first version stored the capabilities at the first request of a sync. That gave each meter a second exchange with the center during key setup, which shifted the random stream of every
simulation: 10 of the tests on fixed seeds failed or stopped showing their known bug, and key setup behind a NAT took 18 min 27 s, against a limit of 17 min 52 s. The capabilities now wait for the key upload, if one is
due, and share its log entry. None of the 10 failed after that, though fixes that had arrived meanwhile also affected some.

I checked who reads the epoch of a sync request in the fog, but not in the fleet simulator, which used it to find the meter for a reply. `fogsum sim` stalled in key setup until that was fixed.

The limits: the center stores capabilities only at version 5, a follower learns them with its next config, and firmware that is rolled back shows only at its next sync. Anyone on the path can replay an
old statement. So a capability may choose an encoding, but never a privacy rule, and a feature that a roster fixes must leave an incapable meter merely missing.

## Evidence

| Check | Result |
| --- | --- |
| Six logs that `20d2da5b`'s own source generated, with every kind of command but a staged part, and a restore | The records equal the release's byte for byte at each of 36 stored points |
| `TestRollingUpgrade`: 3 center nodes, 3 fog nodes, 40 meters, 15 s intervals; 18 restarts of nodes and 25 of meters before the finalization, and operators of both releases writing throughout | 7 runs in 5 orders, at a load average of 38 to 75 on a shared host: 140 totals exact, the slowest 5.07 s after the close with a cutoff of 5 s and a deadline of 14 s. No running meter was missing, and a total that was provisional throughout was published with all 10 meters. The last 4 runs also compared the center nodes' records, which were equal. |
| The seeds below 30,000 that draw an upgrade, in two batches on different commits | 2,521 runs, 41,955 changes of release, 2,407 finalizations, 75,878 refused ones, and no violation |
| Mutations | An exchange proposed in version 5 fails at seed 19. A finalization that ignores a silent center node fails first at seed 3,024, because it needs that node to be both down and outdated while all others are ready. |

The first four runs of the real test passed too easily: with every meter live, a total took about 1 s of each 15, so hardly a restart met one. One meter is now dark, which keeps a total open until the cutoff.

## Not done

- The simulation runs one program. It models what a peer can see of the release, not the release's own bugs, and all its meters are new.
- Nothing prunes the capabilities of a retired meter: 15 bytes each.
