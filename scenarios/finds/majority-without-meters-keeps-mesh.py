#!/usr/bin/env python3
"""A partition leaves the meters with one replica, and the other two replicas together. All three keep the center.

The variant names the replica that the meters reach. In the control the other two are killed instead.
"""

from harness import meters, network, totals
from harness.cluster import Cluster
from harness.processes import get_node_address
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("primary", "follower", "primary-nat")
INTERVAL_COUNT = 12


def test_partition(cluster: Cluster) -> tuple[bool, str]:
    clock = cluster.clock
    cluster.start_deployment({"elm": 10}, meters.start_line_meters, center_count=1, has_nat="nat" in VARIANT)
    others = cluster.list_replicas("elm")
    gateway = others.pop(2 if VARIANT == "follower" else 0)
    first = clock.get_open_index() + 1
    clock.sleep_until(first + 0.8)
    if IS_CONTROL:
        cluster.kill_processes(*others)
    network.partition_nodes([gateway], others)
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
