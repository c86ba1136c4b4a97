#!/usr/bin/env python3
"""Behind a NAT, a leader loses the center and one peer, never learns that it is replaced, and attracts the holders.

The second replica leads after a crash of the primary. When the primary restarts, that leader loses it and the center.
The other two replicas keep each other, the center and all meters. One meter of elm is dead.
In the variant withheld, ash is below its floor. In the control the leader loses the third replica too.
"""

from harness import meters, network, totals
from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("healthy", "withheld")
INTERVAL_COUNT = 5


def test_partition(cluster: Cluster) -> tuple[bool, str]:
    clock = cluster.clock
    sizes = {"elm": 20, "ash": 5}
    cluster.start_deployment(sizes, meters.start_line_meters, substations=["s0", "s0"], center_count=1, has_nat=True)
    primary, leader, third = cluster.list_replicas("elm")
    network.set_dark_meters(cluster, ["elm-20"] + (["ash-1"] if VARIANT == "withheld" else []))
    cluster.kill_processes(primary)
    first = clock.get_open_index() + 2
    clock.sleep_until(first + 0.6)
    network.partition_nodes([leader], [*cluster.centers, primary] + ([third] if IS_CONTROL else []))
    cluster.start_nodes(primary)
    clock.sleep_until(first + INTERVAL_COUNT + 1)
    rows = totals.list_totals(cluster, first, first + INTERVAL_COUNT, "elm")
    lines = sorted(f"{line} {node}" for node in cluster.fogs for line in cluster.read_log(node) if "leading" in line)
    print(clock.format_start(0), *lines, sep="\n")
    delays = totals.list_delays(rows, cluster.deadline_s)
    omitted = [
        (row["index"], meter)
        for row in filter(totals.is_published, rows)
        for meter in cluster.members["elm"][:-1]
        if meter not in row["included"]
    ]
    leaders = [line.split()[-1] for line in lines]
    summary = f"leaders: {leaders}; partition from index {first}; late: {delays}; omitted: {omitted}"
    return bool(delays or omitted), summary


run_test(test_partition, interval_s=7, cutoff_s=2.25, deadline_s=6)
