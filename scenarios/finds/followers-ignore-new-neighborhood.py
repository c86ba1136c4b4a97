#!/usr/bin/env python3
"""Followers without the center relay nothing for a neighborhood that a split creates in their mesh.

Three meters reach only the followers. In the control the followers keep the center.
"""

from harness import meters, network, rosters, totals
from harness.cluster import Cluster
from harness.processes import get_node_address
from harness.script import IS_CONTROL, run_test


def test_split(cluster: Cluster) -> tuple[int, str]:
    clock = cluster.clock
    cluster.start_deployment({"elm": 12}, meters.start_line_meters, center_count=1)
    leader, *followers = cluster.list_replicas("elm")
    if not IS_CONTROL:
        network.partition_nodes(followers, cluster.centers)
    addresses = "{ " + ", ".join(map(cluster.get_meter_address, cluster.meters[:3])) + " }"
    for source, destination in (addresses, get_node_address(leader)), (get_node_address(leader), addresses):
        network.run_nft(f"add rule ip faults radio ip saddr {source} ip daddr {destination} drop")
    clock.sleep_intervals(1)
    first = clock.get_open_index() + 5
    rosters.apply_change(cluster, rosters.format_split(cluster), first)
    clock.sleep_until(first + 11)
    count = totals.count_unpublished(totals.list_totals(cluster, first, first + 8, "pine"))
    return count, f"pine lacks {count} of 8 totals"


run_test(test_split, interval_s=3, cutoff_s=1.1, deadline_s=2.7)
