#!/usr/bin/env python3
"""Behind a NAT, the totals of an epoch that began while the fog lacked the center omit the meters that paused.

The control has no rotation. The bug shows only in some runs.
"""

from harness import meters, network, rosters, totals
from harness.script import IS_CONTROL, run_test


def test_outage(cluster):
    cluster.start_servers({"elm": 24}, has_nat=True)
    # The NAT bindings of the two early meters expire before the partition ends.
    meters.start_line_meters(cluster, cluster.meters[:2], [0.007])
    meters.start_line_meters(cluster, cluster.meters[2:], [0.6])
    cluster.clock.sleep_until(2.6)
    totals.require_published(cluster, 1)
    network.partition_nodes(cluster.fogs, cluster.centers)
    if not IS_CONTROL:
        rosters.apply_change(cluster, "roster rotate elm", 6)
    cluster.clock.sleep_until(9, 0.9 * cluster.cutoff_s)
    network.remove_partitions()
    cluster.clock.sleep_until(11.8)
    rows = filter(totals.is_published, totals.list_totals(cluster, 1, 11))
    incomplete = [row["index"] for row in rows if row["reported_count"] < row["enrolled_count"]]
    return incomplete, f"totals that are published without live meters: {incomplete}"


run_test(test_outage, interval_s=12, cutoff_s=3, deadline_s=8)
