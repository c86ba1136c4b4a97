#!/usr/bin/env python3
"""Behind a NAT, a lone leader omits live meters once the center says that a majority knows its fence.

The primary is cut off from all servers, and the followers from each other. In the control only the primary is.
"""

from harness import meters, network, totals
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test

INTERVAL_COUNT = 16


def test_lone_leader(cluster: Cluster) -> tuple[int, str]:
    clock = cluster.clock
    cluster.start_deployment({"elm": 40}, meters.start_line_meters, has_nat=True, center_count=1)
    network.enable_loss(4)
    primary, second, third = cluster.list_replicas("elm")
    first = clock.get_open_index() + 1
    clock.sleep_until(first + 0.6)
    network.partition_nodes([primary], [*cluster.centers, second, third])
    if not IS_CONTROL:
        network.partition_nodes([second], [third])
    clock.sleep_until(first + INTERVAL_COUNT + 0.9)
    rows = totals.list_totals(cluster, first, first + INTERVAL_COUNT)
    published = filter(totals.is_published, rows)
    omitted = [(meter, row["index"]) for row in published for meter in row.get("missing_meters") or []]
    receipt_count = sum(meters.has_receipt(cluster, meter, index) for meter, index in omitted)
    delays = totals.list_delays(rows, cluster.deadline_s)
    return len(omitted), f"omitted: {omitted}, {receipt_count} with a receipt; late: {delays}"


run_test(test_lone_leader, interval_s=6, cutoff_s=1.125, deadline_s=3)
