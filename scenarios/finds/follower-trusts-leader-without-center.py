#!/usr/bin/env python3
"""The only replica with the center never takes over, if it reaches the leader only through the third replica.

The control also cuts it off from that third replica.
"""

from harness import meters, network, totals
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test

INTERVAL_COUNT = 20


def test_takeover(cluster: Cluster) -> tuple[int, str]:
    clock = cluster.clock
    cluster.start_deployment({"elm": 10}, meters.start_line_meters)
    leader, second, third = cluster.list_replicas("elm")
    first = clock.get_open_index() + 1
    network.partition_nodes([leader, second], cluster.centers)
    network.partition_nodes([leader, second] if IS_CONTROL else [leader], [third])
    clock.sleep_until(first + INTERVAL_COUNT + 2)
    count = totals.count_unpublished(totals.list_totals(cluster, first, first + INTERVAL_COUNT))
    return count, f"{count} of {INTERVAL_COUNT} totals are not published"


run_test(test_takeover)
