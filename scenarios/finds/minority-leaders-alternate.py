#!/usr/bin/env python3
"""Behind a NAT, two of five replicas that each reach one peer replace each other, and no total is published.

elm has one dead meter. Every running replica keeps the center and all meters.
majority: replicas 1 to 3 are fully connected, 0 reaches only 3, and 4 only 1.
ash, in the same mesh, is below its floor.
    In the control ash is healthy.
pairs: the primary is killed, and the others form two pairs. In the control the pairs are partitioned too.
"""

from harness import meters, network, totals
from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("majority", "pairs")
INTERVAL_COUNT = 14


def test_partition(cluster: Cluster) -> tuple[bool, str]:
    clock = cluster.clock
    cluster.start_deployment(
        {"elm": 20, "ash": 5},
        meters.start_line_meters,
        substations=["s0", "s0"],
        center_count=1,
        fog_count=5,
        has_nat=True,
        init_flags="--replicas 5",
    )
    replicas = cluster.list_replicas("elm")
    network.set_dark_meters(cluster, ["elm-20"] + (["ash-1"] if VARIANT == "majority" and not IS_CONTROL else []))
    first = clock.get_open_index() + 2
    clock.sleep_until(first + 0.9)
    if VARIANT == "majority":
        network.partition_nodes(replicas[:1], [replicas[1], replicas[2], replicas[4]])
        network.partition_nodes(replicas[4:], replicas[2:4])
    else:
        network.partition_nodes(replicas[:1], replicas[1:])
        network.partition_nodes(replicas[1:3], replicas[3:])
        cluster.kill_processes(replicas[0])
        if IS_CONTROL:
            network.partition_nodes(replicas[1::2], replicas[2::2])
    clock.sleep_until(first + INTERVAL_COUNT + 1)
    rows = totals.list_totals(cluster, first, first + INTERVAL_COUNT, "elm")
    lines = sorted(f"{line} {node}" for node in cluster.fogs for line in cluster.read_log(node) if "leading" in line)
    print(clock.format_start(0), *lines, sep="\n")
    delays, count = totals.list_delays(rows, cluster.deadline_s), totals.count_unpublished(rows)
    summary = f"{len(lines)} leaderships; {count} of {INTERVAL_COUNT} totals are not published; late: {delays}"
    return len(delays) > (0 if VARIANT == "majority" else INTERVAL_COUNT // 3), summary


run_test(test_partition, interval_s=5, cutoff_s=1.5, deadline_s=4)
