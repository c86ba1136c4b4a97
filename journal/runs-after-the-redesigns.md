# What the redesigns cost, and what still fails

The label gate, the roster chain, the log archive, the cluster version and the fog's components were built side by side. None was meant to be faster, so these runs look for what their sum has broken or slowed.

## CPU

`fogsum sim run scenarios/scale/saturation.yaml` ran three times for each commit, alternately, on an idle AMD EPYC machine with 32 cores. Each run published all 1,344 totals without a violation.

| | `20d2da5b` | `a470534b` |
| --- | --- | --- |
| Fog CPU per report | 36, 36, 31 µs | 38, 33, 39 µs |
| Center CPU | 5.7, 6.4, 4.9 s | 7.4, 7.7, 7.0 s |
| Added latency, p99 | 435, 454, 397 ms | 416, 431, 409 ms |
| Key setup | 61, 53, 53 s | 62, 57, 67 s |
| Key setup traffic | 1,513, 1,502, 1,502 MB | 1,550, 1,523, 1,525 MB |

The fog's ranges overlap, and its median is 6% higher, which agrees with [an earlier comparison](fog-components.md). The center needs more CPU in each pair, by 28, 21 and 44%.
That is not traced. It now stores the meters' capabilities, which is the first thing to profile.

## Random seeds

| Commit | Seeds | Lost total | Late total | A live meter left out | Wrong total, or a broken privacy rule |
| --- | --- | --- | --- | --- | --- |
| `997b51f9` | 15,000 from 21000000 | 1 | 4 | 1 | 0 |
| `d2eb71f1` | 30,000 from 22000000 | 0 | 2 | 4 | 0 |
| `5ce07f3b` | 100,000 from 23000000 | 1 | 21 | 17 | 0 |
| `183c28a5`, with the relay tree | 6,000 from 24000000 | 0 | 0 | 0 | 0 |
| `58088554` | 14,000 from 25000000 | 0 | 6 | 0 | 0 |

The lost totals have the pattern of [`stale-change-loses-total`](bugs/roster-delivery/stale-change-loses-total.md). The six late seeds at `58088554` are all on 50 kbit/s: 25000587, 25003253, 25003353, 25003844, 25005971 and 25010706. At `5ce07f3b`, four more seeds with relays lack a final ack, and 32 of the 43 are on 50 kbit/s.
The other eleven of the first two runs were not traced. Ten are on 50 kbit/s, and the other, seed 21008607, has relays on 150 kbit/s.
Nine of them fail in interval 1000007, which suggests one cause, and is the place to start.

## The full checks

| Commit | Load | Result |
| --- | --- | --- |
| `cf685191` | Other builds and tests, with a load average of up to 190 | Failed: a shell script's lint, the build for 32-bit processors, and `TestLinks/nat`, which added 17.6 s for a limit of 10 |
| `a470534b` | None | Passed in 17 minutes |

The probable cause of the third failure was a new rule that told early holders to stay away for 100 s on a link that had queued once. Virtual time never showed it, because only the loaded host made that link queue.

## Expected failures on one seed

Several known bugs had a test that replayed one seed. Any further datagram shifts the random stream, and then such a test reports a fix that has not happened. That occurred to several of them, one of which was ten minutes old.
They are scripts now, or search many seeds. Write the script when the bug is traced.
