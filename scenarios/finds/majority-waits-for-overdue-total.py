#!/usr/bin/env python3
"""Three healthy replicas of five do not replace a leader without the center until a total is overdue.

The leader and the second replica lose the center, and the leader also loses the other three. Those keep each other,
the center and all meters. In the control the second replica loses them too, which is strictly more faults.
"""

from harness import meters, network, totals
from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("direct", "nat")
INTERVAL_COUNT = 3


def test_partition(cluster: Cluster) -> tuple[bool, str]:
    clock = cluster.clock
    cluster.start_deployment(
        {"elm": 10},
        meters.start_line_meters,
        center_count=1,
        fog_count=5,
        has_nat=VARIANT == "nat",
        init_flags="--replicas 5",
    )
    replicas = cluster.list_replicas("elm")
    first = clock.get_open_index() + 1
    clock.sleep_until(first + 0.5)
    network.partition_nodes(replicas[:2], cluster.centers)
    network.partition_nodes(replicas[: 2 if IS_CONTROL else 1], replicas[2:])
    clock.sleep_until(first + INTERVAL_COUNT + 1.2)
    rows = totals.list_totals(cluster, first, first + INTERVAL_COUNT)
    lines = sorted(f"{line} {node}" for node in cluster.fogs for line in cluster.read_log(node) if "leading" in line)
    print(clock.format_start(first), *lines, sep="\n")
    outcomes = [(row["index"], round(row["delay_s"], 1), len(row["included"])) for row in rows]
    summary = f"(index, delay_s, included count): {outcomes}; deadline {cluster.deadline_s} s"
    return bool(totals.list_delays(rows, cluster.deadline_s)), summary


run_test(test_partition, interval_s=12, cutoff_s=2.25, deadline_s=6)
