#!/usr/bin/env python3
"""Behind a NAT, a replaced leader without the center regains one follower, resumes, and attracts the holders.

The primary loses the center and both peers, and the second replica takes over. Then only the primary's link to the
third replica returns. The other two keep each other, the center and all meters. One meter is dead.
In the control that link stays down.
"""

from harness import meters, network, totals
from harness.cluster import Cluster
from harness.processes import SetupError, get_node_address, get_node_number
from harness.script import IS_CONTROL, run_test
from harness.timing import wait_until

INTERVAL_COUNT = 4


def test_partition(cluster: Cluster) -> tuple[bool, str]:
    clock = cluster.clock
    cluster.start_deployment({"elm": 20}, meters.start_line_meters, center_count=1, has_nat=True)
    primary, successor, third = cluster.list_replicas("elm")
    network.set_dark_meters(cluster, ["elm-20"])
    first = clock.get_open_index() + 1
    clock.sleep_until(first + 0.5)
    network.partition_nodes([primary], [*cluster.centers, successor, third])
    if not wait_until(lambda: any("leading" in line for line in cluster.read_log(successor)), 5):
        raise SetupError(f"{successor} has not taken over")
    if not IS_CONTROL:
        numbers = f"{{ {get_node_number(primary)}, {get_node_number(third)} }}"
        addresses = f"{{ {get_node_address(primary)}, {get_node_address(third)} }}"
        network.run_nft(f"insert rule ip faults partitions ct mark {numbers} ct original ip daddr {addresses} accept")
    clock.sleep_until(first + INTERVAL_COUNT + 1.6)
    rows = totals.list_totals(cluster, first, first + INTERVAL_COUNT)
    lines = sorted(f"{line} {node}" for node in cluster.fogs for line in cluster.read_log(node))
    print(clock.format_start(first), *lines, sep="\n")
    delays = totals.list_delays(rows, cluster.deadline_s)
    outcomes = [(row["index"], round(row["delay_s"], 1), len(row["included"])) for row in rows]
    has_omission = any(len(row["included"]) < 19 for row in rows)
    summary = f"(index, delay_s, included count): {outcomes}; deadline {cluster.deadline_s} s"
    return bool(delays) or has_omission, summary


run_test(test_partition, interval_s=16, cutoff_s=3.375, deadline_s=9)
