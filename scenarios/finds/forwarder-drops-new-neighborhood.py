#!/usr/bin/env python3
"""A forwarding replica without the center drops the datagrams of a neighborhood that a split creates.

Three meters reach only a gateway that has lost the leader. The faults begin 6 intervals before the split, or in the
variant late just before its first close. In the control the forwarding replica keeps the center.
"""

from harness import meters, network, rosters, totals
from harness.cluster import Cluster
from harness.processes import get_node_address
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("early", "late")


def test_split(cluster: Cluster) -> tuple[bool, str]:
    clock = cluster.clock
    cluster.start_deployment({"elm": 12}, meters.start_line_meters, center_count=1)
    leader, forwarder, gateway = cluster.list_replicas("elm")

    def isolate_gateway():
        network.partition_nodes([gateway], [leader])
        addresses = "{ " + ", ".join(map(cluster.get_meter_address, cluster.meters[:3])) + " }"
        nodes = f"{{ {get_node_address(leader)}, {get_node_address(forwarder)} }}"
        for source, destination in (addresses, nodes), (nodes, addresses):
            network.run_nft(f"add rule ip faults radio ip saddr {source} ip daddr {destination} drop")

    first = clock.get_open_index() + 7
    clock.sleep_until(first - 5.2)
    if not IS_CONTROL:
        network.partition_nodes([forwarder], cluster.centers)
    if VARIANT == "early":
        isolate_gateway()
    clock.sleep_intervals(1)
    rosters.apply_change(cluster, rosters.format_split(cluster), first)
    clock.sleep_until(first + 0.8)
    if VARIANT == "late":
        isolate_gateway()
    clock.sleep_until(first + 10)
    rows = totals.list_totals(cluster, first, first + 8, "pine")
    late_count = len(totals.list_delays(rows, cluster.deadline_s))
    leadership_count = sum("leading" in line for node in cluster.fogs for line in cluster.read_log(node))
    summary = f"{late_count} of 8 totals of pine are late, {totals.count_unpublished(rows)} unpublished"
    return late_count > 0, f"{summary}; {leadership_count} leaderships"


run_test(test_split, interval_s=4, cutoff_s=1.125, deadline_s=3)
