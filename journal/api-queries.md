# Fast queries on a month of history, beside publication

The targets, with a month of the fleet stored: one neighborhood's month in 50 ms, the fleet's latest interval in 100 ms,
a fleet day as CSV in 2 s, constant memory, and no delay to publication.

`BenchmarkHistory` in `internal/center` commits 14,284,800 outcomes through Raft and the real ledger of three nodes
(2.3 GB each), restarts them, and queries over HTTPS with the Go client. It checks every row. Hashes and signatures in
that history are random bytes. Nodes and client share one process with `GOMAXPROCS=8`, and the page cache is warm. The
32-core AMD EPYC machine had a load average of 20 to 160 from other work, so small differences are noise.

## Reading

The two query shapes cross: one neighborhood for many intervals, and many neighborhoods for one. So the API asks the
ledger for tiles of up to 20,000 cells, in any order, and places them in a dense array. Empty cells are the pending
rows. Memory is constant, the ledger may choose its key order, and no Pebble iterator waits for a slow client.

The first run missed one target:

| Query, 20 of each | First run, p50 / max | Final run, p50 / max | Target |
| --- | --- | --- | --- |
| A neighborhood's month (2,976 rows, decoded) | 69 / 79 ms | 35 / 42 ms | 50 ms |
| The latest interval (4,800 rows, decoded) | 65 / 77 ms | 37 / 45 ms | 100 ms |
| A fleet day as CSV (460,800 rows) | 1.21 / 1.72 s | 1.11 / 1.60 s | 2 s |

We expected the month's 744 seeks to dominate. The profile gave them 17 ms, the server's JSON 8 ms, and the **client's**
`encoding/json` 29 ms. Each change was then timed alternately with the unchanged code, on the same store. Each figure
is the p50 of 50 queries, in ms:

| Change | Month | Unchanged, same rounds | Latest interval | Unchanged | Kept |
| --- | --- | --- | --- | --- | --- |
| A: decode row by row, to overlap with the server | 57, 75, 62 | 57, 69, 57 | 76, 97, 80 | 72, 84, 74 | no |
| B: tiles of 128 intervals, so that bytes flow sooner | 59, 59, 64 | 57, 69, 57 | 71, 75, 82 | 72, 84, 74 | no |
| A and B | 52, 58, 56 | 57, 69, 57 | 74, 89, 89 | 72, 84, 74 | no |
| C: `go-json-experiment/json` in the client | 40, 44, 43 | 56, 58, 56 | 49, 55, 50 | 72, 70, 74 | yes |
| C and D: the same library in the server | 43, 46, 42 | 56, 58, 56 | 45, 52, 50 | 72, 70, 74 | yes |

Pipelining was a wrong guess: `encoding/json` scans its input twice, and overlapping that saves little. D gains nothing
measurable. We kept it because pages and JSON Lines now share one encoder, and the library's check for repeated keys
replaced our own. In those rounds the slowest month with C and D took 57 ms, so on a saturated machine the tail can
still exceed the target. The same month as CSV takes about 26 ms.

## Encoding

`go test ./internal/center/api/export -bench WriteTotal`, three runs:

| Format | ns per row | Bytes per row |
| --- | --- | --- |
| CSV with `encoding/csv` | 1,778, 1,809, 1,359 | 306 |
| CSV appended directly | 468, 376, 470 | 306 |
| JSON Lines with `encoding/json` | 2,122, 2,734, 2,602 | 514 |
| Parquet | 1,982, 2,097, 2,519 | 212 |
| ESPI | 502, 543, 520 | 139 |

`encoding/csv` needs a string for each cell, and scans 192 hexadecimal digits for quotes. It would add about 0.55 s to a
fleet day, and it neither marks formulas nor quotes semicolons, so the CSV writer is our own.

During an export of 460,800 rows the live heap grows by under 5 MB for the text formats. Parquet first took
50 MB, which 32 concurrent exports would turn into 1.6 GB. Row groups of 16,384 rows in place of 65,536 gave 25 MB, and
pages of 64 KiB then gave 10 to 11 MB. Snappy saved 3 MB more, but its file of that repetitive test data was five times larger.

## Publication under exports

Go has no goroutine priorities. So a query holds one of `GOMAXPROCS/4` workers while it reads or encodes, and releases
it for each network write. A limit on requests alone would either let 32 exports take every core, or let a few stalled
clients block all others. The feed has its own workers.

All 4,800 neighborhoods freeze and publish at one instant, while 15 exports of the whole history run on the node whose
feed is timed. Figures are p50 / max from that instant to the feed, in ms, alternating without and with exports:

| Workers, history | Without exports | With exports |
| --- | --- | --- |
| A quarter, a month (first run) | 445 / 741, 408 / 617, 435 / 694 | 558 / 775, 542 / 1,050, 531 / 774 |
| A quarter, a month (final run) | 510 / 869, 543 / 828, 600 / 901 | 690 / 1,245, 749 / 1,190, 655 / 993 |
| A quarter, a day | 714 / 1,399, 607 / 846, 579 / 921 | 893 / 1,429, 782 / 1,212, 734 / 1,149 |
| Unlimited, a day | 568 / 1,323, 648 / 973, 655 / 926 | 699 / 1,248, 1,128 / 1,783, 891 / 1,383 |

The delay is bounded, and not zero: 55 to 210 ms at the median with the limit, and 130 to 480 ms without. That is about
the quarter that queries may use of a burst that wants every core, and it includes the exporting clients' own CPU time.
The limit's own gain is not well separated from this machine's noise.

So queries now also pause during a burst. We had rejected that, because totals arrive over 45 s and a pause would stall the
dashboard. That was wrong: nearly all arrive in one second, and a threshold on the rate of operations separates that second
from the rest. A budget keeps a long backlog from starving queries. With a day of history on 6 cores, the p50 in ms was:

| Without exports | With exports | With exports and the pause |
| --- | --- | --- |
| 678, 564, 700 | 976, 804, 729 | 615, 562, 593 |

CPU per total was 932, 763, 714 µs, then 1,154, 1,140, 949 µs, and 915, 801, 823 µs with the pause: a step in progress still
finishes. The price is that a query which starts in a burst ends after it. That includes the simulator's reads of included
lists, which take about 260 µs per total in server and client, so its observer needed no change.

## Memory under exports

`go run ./internal/center/centerbench -history 200 -bursts 1 -faults=false -processors 4 -exports 8m` has one node of the fleet serve 15
exports at once, in four formats, four of them with meter lists. Resident MB at each tenth of the 10 GB exported:

1,105, 1,329, 1,384, 1,440, 1,400, 1,403, 1,388, 1,388, 1,393, 1,439, 1,405

It stops growing once the block cache is full, and the limit of 32 queries bounds the rest, so nothing was changed. The node's peak was 1,923 MB, in a run
that goes on to look up a meter ID that all 4,800 rosters of this benchmark share. Exports during a fleet-wide rotation were not measured.
