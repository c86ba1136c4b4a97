# One checker and one radio front end for both simulators

The simulator of real processes and the deterministic one each had their own sum, privacy floor and ready time, and their own code to put meters on a link. A scenario file ran in only one.

## The checker

`internal/sim/checker` now judges what a client can see, in both. The deterministic simulation converts its history to the record of `fogsum sim run`. It passes each total to `CheckTotal` as it becomes final,
and the whole record of a [scenario file](production-timing-tests.md) to `Check`. `internal/verify/audit` stays separate, because its independence is its purpose.

The estimate was 800 lines less, and it was wrong: about 40 went. The other checks of the deterministic simulation read what no record has, such as log entries, disks at a receipt, proposals, shares and lost datagrams.
Its freshness and inclusion checks use that to excuse less than the record's can: a meter is excused by its own lost datagram, and not by a share of the neighborhood. Replacing them would have eased every seed, so they stay.

## The radio

`radio.Collector` numbers the meters, resolves link-local addresses, reports a new parent and sends a datagram on a `Path`. The link's own send methods are private now.
Each simulator keeps what really differs: sockets and shards in one, partitions and replays in the other. Their traffic counts also stay apart, because one counts by purpose and the other by datagram type, and published figures use both.

## Evidence

The digests of seeds 0 to 199, and the digests and result lines of `multihop-50`, `relays-mixed` and `relays-first`, are identical before and after both changes. No link model changed.

The search of `-mutations` could not pass in the release, because its pattern no longer matched the line of a failed seed. CI runs only the part that applies each mutation, so nobody saw it.
With the pattern corrected, all 22 mutations are detected, and `clip_negative_totals` by the shared checker. One no longer compiled. `never_resume_a_total` now breaks an invariant of the total first,
so it expects `no_failure`, and [another mutation](loosened-tests.md) shows `no_lost_total`.
