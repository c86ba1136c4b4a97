# Showing what a total lacks, and which nodes are down

## Coverage

**Problem.** A roll-up of 544 of 588 meters read `complete`, which only meant that every total was published.

Redefining `complete` would make `total_wh` null for nearly every real roll-up, since some meter is always dark, and so
break its users. It keeps its meaning, and the text table shows `coverage_percent` in its place. A roll-up's denominator
includes the meters of withheld and pending totals: `included_count / enrolled_count` would call a feeder 99% covered
with half of its totals withheld. The value rounds down, because 2,399,999 of 2,400,000 must not read 100.

## Green Button IDs

**Problem.** A block's ID came from its start and length, so overlapping exports repeated readings under new IDs.

| Option | Result |
| --- | --- |
| One block per day, with the day as its ID | Not built. An export from noon has the ID of the whole day, and an importer that replaces by ID loses the morning. Extending ranges to whole days returns rows that nobody asked for. |
| **One block per total** | Equal IDs mean equal entries. It costs 846 B and 2.5–2.6 µs a row, against 139 B and 0.52–0.55 µs (`-bench WriteTotal/espi`, three runs each). |

The format is for a few neighborhoods, not the fleet, so we accepted the size. ESPI has no quality code for a partial
sum. 18 (fails a check, but is actual usage) is the nearest; 8 would claim an estimate.

## Liveness

**Problem.** With every fog node paused, the dashboard said "8 serving": the ledger hears of a failure only from the
failed node's peers. Each fog node calls one center node, every 30 s when idle.

Committing contacts to the log would add writes to an idle cluster, and make the answer depend on the proposer's wall
clock. Asking the other center nodes at query time would lose the contacts of one that has just died. Center nodes
already exchange the fog nodes' clock readings each second, with ages on monotonic clocks, so liveness uses those ages.
The timeout is 2.5 polls. With 6 s intervals (a 5 s timeout), a browser showed the warning 7 s after the pause, and the
other two center nodes agreed.

The screenshot of that run showed what we had missed: beside "3 down", the overdue totals had the reason `collecting`,
whose remedy is to check the meter link. The pending reason now uses liveness too.
