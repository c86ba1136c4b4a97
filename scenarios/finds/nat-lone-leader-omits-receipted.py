#!/usr/bin/env python3
"""Behind a NAT, two replicas without a backhaul keep the meters from the third, whose totals lack live meters.

In the control only the primary fails. The variant kill kills the replicas instead.
"""

from harness import meters, network, totals
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("partition", "kill")


def test_lone_leader(cluster):
    cluster.start_servers({"elm": 40}, has_nat=True)
    network.enable_loss(2)
    meters.start_line_meters(cluster, cluster.meters)
    cluster.clock.sleep_until(1.5)
    totals.require_published(cluster, 0)
    replicas, failed_count = cluster.list_replicas("elm"), 1 if IS_CONTROL else 2
    if VARIANT == "kill":
        cluster.kill_processes(*replicas[:failed_count])
    else:
        network.partition_nodes(replicas[:failed_count], cluster.centers + replicas[failed_count:])
    cluster.clock.sleep_until(11.9)
    rows = filter(totals.is_published, totals.list_totals(cluster, 0, 11))
    omitted = [(meter, row["index"]) for row in rows for meter in cluster.meters if meter not in row["included"]]
    receipt_count = sum(meters.has_receipt(cluster, meter, index) for meter, index in omitted)
    return omitted, f"published totals lack {len(omitted)} readings of live meters, {receipt_count} with a receipt"


run_test(test_lone_leader, interval_s=15, cutoff_s=1.125, deadline_s=3)
