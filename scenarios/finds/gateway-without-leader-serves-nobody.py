#!/usr/bin/env python3
"""The meters reach only a follower, which has lost the leader but keeps the third replica and the center.

In the control it keeps the leader too.
"""

from harness import meters, network, totals
from harness.cluster import Cluster
from harness.processes import get_node_address
from harness.script import IS_CONTROL, run_test

INTERVAL_COUNT = 12


def test_partition(cluster: Cluster) -> tuple[bool, str]:
    clock = cluster.clock
    cluster.start_deployment({"elm": 10}, meters.start_line_meters, center_count=1)
    others = cluster.list_replicas("elm")
    gateway = others.pop()
    first = clock.get_open_index() + 1
    clock.sleep_until(first + 0.8)
    if not IS_CONTROL:
        network.partition_nodes([gateway], others[:1])
    addresses = ", ".join(map(get_node_address, others))
    for field in "saddr", "daddr":
        network.run_nft(f"add rule ip faults radio meta l4proto udp ip {field} {{ {addresses} }} drop")
    clock.sleep_until(first + INTERVAL_COUNT + 3)
    rows = totals.list_totals(cluster, first, first + INTERVAL_COUNT)
    for node in cluster.fogs:
        print(node, *(line for line in cluster.read_log(node) if "leading" in line), sep="\n")
    count, delays = totals.count_unpublished(rows), totals.list_delays(rows, cluster.deadline_s)
    return count > INTERVAL_COUNT // 2, f"{count} of {INTERVAL_COUNT} totals are not published; {len(delays)} are late"


run_test(test_partition, interval_s=4, cutoff_s=1.125, deadline_s=3)
