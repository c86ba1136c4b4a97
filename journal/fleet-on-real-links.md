# The fleet on real links

Rosters, epoch keys, the cryptography and the whole fog had changed since the runs of scale.md, and nothing had run at full size since.

## Key setup

We expected the center's handling of 2.4 million key uploads to break first. A run of 60,000 meters on one machine took 4.2 ms of
simulator CPU per meter, mostly field arithmetic, and 17 core-seconds on each center node. That predicted under 100 s for each on
the planned machines, so we changed nothing. At full size key setup took 128 s and 136 s. After it a center node had 1.0 GB of memory
and 1.6 GB of disk, and had used about 500 core-seconds. The center was not profiled.

## The mesh fleet

`full-fleet-mesh` on 81 machines, with 40 ms to the center. Both runs published 9,600 of 9,600 on time, without a violation.

| Commit | From the close, p50 / p99 / max (s) | Live meters | Fog CPU per report | Radio bytes per included meter | Fog, center (MB) |
| --- | --- | --- | --- | --- | --- |
| `1fccd2d` | 49.0 / 55.1 / 65.1 | 99.998% | 699 µs | 96 | 56, 1,376 |
| `e14383c` | 49.0 / 54.6 / 63.3 | 99.997% | 320 µs | 77 | 63, 1,309 |

The second run shared its machines with the three smaller scaling runs. About 0.3% of the meters miss the multicast acks, and ask only
minutes later, so about 6,000 readings had no ack when each run ended.

## The uneven fleet

`full-fleet-skewed` on the same layout. The target was a p99 of 3.5 s added, and it was **missed**. Every run published 12,780 of 12,780
within the deadline, without a violation. A *complete* total has no dropout, so it is ready at about 31 s and not at the cutoff. 14% are.

| Commit | Added p50 / p99 / max (s) | p99: at the cutoff, complete (s) | Slowest after a majority returns (s) | Fog CPU per report |
| --- | --- | --- | --- | --- |
| `cfb83af` | 1.9 / 13.2 / 16.4 | 3.8, 14.5 | 12.6 | 407 µs |
| `5a76d9f` | 1.9 / 13.2 / 15.8 | 5.7, 14.5 | 12.9 | 223 µs |
| `81cff10` | 1.9 / 3.8 / 11.2 | 3.3, 4.2 | 12.9 | 212 µs |

Our first guess was the failed nodes, or the busiest one. Splitting the totals showed the complete ones instead: many were published at 44.5 to
45 s. From the code, a meter with a late clock answers `no_report` at the end of the burst, and counts as absent. If its own first
transmission is then lost, the next request is the confirmation before the cutoff. The third run hedges the last requests of a nearly complete
total. Its 225 totals over 3.5 s are 136 complete ones, whose last report and share round alone can take 3 s, and 89 others. In a sample, those
were all on the busiest fog node.

In the second run's last interval, about 15 meshes without a failed replica published all their totals together, 5 to 13 s after the cutoff.
The leaders that we examined logged nothing, and one whose samples we read was idle meanwhile. We did not find the cause, and the third run had no such mesh.
That run's 229 leader changes are not comparable with the first's 127: 120 came after its last total, when the next run's key setup had the machines.

## Real faults

Two deployments of 12,000 meters and 6 fog nodes, one on meshes and one behind a NAT, shared one-core machines, with one node of each on a
machine. The second round, with six center nodes, is in [earlier-figures.md](earlier-figures.md#faults-of-real-machines). This is the first, at `1fccd2d` with four:

| Fault | Slowest total from the close: mesh, NAT (s) |
| --- | --- |
| None | 50, 46 |
| All fog machines lose power for 8 s in the burst, and one is destroyed | 62, 48 |
| The same for the center | 52, 46 |
| Two fog machines and a center machine are partitioned from the rest for 107 s | 63, 46 |
| Two fog disks and a center disk at 10 IOPS | 54, 46 |
| Clocks step by a day: two fog and one center machine ahead, one of each behind | 52, 46 |
| A backhaul of 600 ms with 2% loss | 53, 46 |

Each round had 336 of 336 totals and no violation. `sim check` does not hold receipts to their promise while a majority is down, so we
compared the records directly. Of the reports with a receipt before the first power loss, 6,703 of 6,703 and 6,583 of 6,583 were included,
among them 367 and 366 from meters that had gone dark.

No machine ran systemd as its init process, so we booted systemd 252 as PID 1 of new namespaces, on an overlay of the root file system. The
first attempt failed with `226/NAMESPACE`, because our `/dev` lacked the `ptmx` that `PrivateDevices` needs. Then the package installed, the
center, fog and export units published and exported totals, and all three restarted after SIGKILL without a gap. The backup and renewal
services succeeded when started directly, the latter with nothing to renew. Removal stopped the units and kept the data. No timer has fired, and no reboot was tried.

## The soak

The first attempt ended after 140 intervals, by our error: two swaps of 2 meters are 8 changes, and a roster of 150 permits 7 in an epoch.
The second, at `cfb83af`, had no violation. Five of its ten corrupt meters cost one total each. The maxima in each tenth of the run, in MB:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fog memory | 45 | 48 | 52 | 53 | 53 | 51 | 53 | 52 | 49 | 49 |
| Fog disk | 3.3 | 4.9 | 6.6 | 7.9 | 10.0 | 8.3 | 10.1 | 8.4 | 8.6 | 6.8 |
| Center memory | 76 | 94 | 91 | 112 | 104 | 132 | 131 | 130 | 131 | 114 |
| Center disk, which holds the history | 8 | 13 | 17 | 22 | 25 | 29 | 31 | 33 | 35 | 36 |

## Fresh seeds

A seed of `TestSeeds` takes 0.2 core-seconds, so 282 cores run 101,520 in under two minutes. Each pass used new seeds.

| Commit | Failures | Seeds |
| --- | --- | --- |
| `5a76d9f` | 19 `justified_withholding`, 1 `freshness` | Among them 1000211493 and 1000130094; 1000151039 |
| `81cff10` | 2 `justified_withholding`, 2 `freshness`, 1 `liveness` | 2001051113, 2001180415; 2001380576, 2001520498; 2001450050 |
| `5c6759f` | 5 `justified_withholding`, 1 `freshness` | 3000992458, 3001052587, 3001072585, 3001081419, 3001230505; 3001010162 |

The last pass completed 98,640 seeds. The machine with the 2,880 from 3000970000 reached a timeout of 200 s, and we do not know whether it was
slow or a seed hung.
