# The center's time

## Problem

Every command carried the wall clock of the center node that proposed it. With one fog node and that center node a day
ahead, 288 future totals were signed as withheld. Expiry did ask a majority of the center's clocks, and with all three 30
days ahead it withheld over 92,000 totals in 7 s. With only the Raft leader 90 s behind, a total was 16.0 s late.

These are two problems. Agreement among servers can hide a minority of wrong clocks, and cannot make anything safe: servers
usually share one time source.

## Safety: only meters can say that time has passed

A leader freezes or withholds only an interval that meters have reported or have stated to be closed. So the highest such
interval is a clock that no server can advance, and the ledger already sees it. Expiry now needs both it and the center's time.

| Whose meters count for a neighborhood | Problem |
| --- | --- |
| Its own | One whose roster has lapsed, or whose meters are all gone, never expires anything. |
| Any neighborhood's | One mesh with a wrong time source, and a wrong center, expire the fleet. |
| **Its own, or those of half of all neighborhoods** | If most rosters lapse together, totals stay `no_roster` until one is renewed, which is true. |

The other irreversible uses of a clock:

- A restore held intervals up to `--stopped-at`, which defaulted to the machine's clock. A rebuilt machine that is an hour
  behind would compute four intervals a second time, and one that is ahead would hold future intervals for good. The flag is
  now required, and the counters also derive from it.
- A center that is behind accepted a roster for intervals that meters had already encrypted. The notice now also counts from
  the interval that they have passed.
- An outcome's signed settlement time is still the center's time. It can be wrong if a majority is.

## Liveness: a median that is right at the instant of a step

| Option | Problem |
| --- | --- |
| The Raft leader's clock | It is one clock. |
| Report clocks through the log | A write and an fsync for each report, and the median is as old as the reports. |
| Keep each peer's offset from the local wall clock | A local step moves every vote with it until the next poll. |
| **Keep each peer's reading, and advance it with the local monotonic clock** | One small RPC between each pair of nodes. |

Only the last was built. With three nodes, one down and one wrong, the median of two is a guess. Fog nodes state their clocks
in every request anyway, so their median votes for each absent center node and breaks ties in an even cluster. A node is not
ready until it has heard a majority once.

Real processes, 180 meters, three center nodes, a step 1 s before the close, one run each. The figure is the most that any of six
totals was later than its cutoff:

| Step | Before | After |
| --- | --- | --- |
| None | 23 ms | 30 ms |
| Raft leader 90 s behind | 16,024 ms | 24 ms |
| Raft leader a day ahead | not run | 30 ms |
| One fog node 90 s behind | 16 s | 29 ms |

The last row is the gain of the fog's following the center's time. With all three center nodes 30 days ahead for 100 s, all 20
totals were published, at most 1.3 s late.

I first polled four times a second, with a separate slower poll for the fog nodes' readings. Three idle nodes then used 20 to 23 s
of CPU in 3 minutes, against the release's 16. The rate buys nothing, because a minority's step needs no poll to be outvoted, so there
is now one poll a second. Tests that step every clock at once have to wait for it.
