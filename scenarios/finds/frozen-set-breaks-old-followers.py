#!/usr/bin/env python3
"""An upgrade has reached the leader, and not its followers, when a total of oak is frozen and its meters go dark.

elm, on the same mesh, has no fault. The control upgrades all three fog nodes.
"""

from harness import meters, network, operations, totals
from harness.script import BINARY, IS_CONTROL, PREVIOUS_BINARY, run_test


def test_upgrade(cluster):
    cluster.binary = PREVIOUS_BINARY
    cluster.start_servers({"elm": 12, "oak": 12}, substations=["s0", "s0"], has_nat=True)
    for members in cluster.members.values():
        meters.start_meter(cluster, members[0])  # It has no readings, so each total is sealed at the cutoff.
        meters.start_line_meters(cluster, members[1:])
    cluster.clock.sleep_until(1.45)
    totals.require_published(cluster, 0)
    operations.upgrade_center(cluster, BINARY)
    for fog in cluster.fogs[: 3 if IS_CONTROL else 1]:
        cluster.stop_processes(fog)
        cluster.start_nodes(fog)
    cluster.clock.sleep_until(4, 1.6)
    network.set_dark_meters(cluster, cluster.members["oak"])
    cluster.clock.sleep_until(6.8)
    receipt_count = sum(meters.has_receipt(cluster, meter, 5) for meter in cluster.members["elm"])
    error_count = sum("unknown record kind" in line for fog in cluster.fogs for line in cluster.read_log(fog))
    summary = f"elm has {receipt_count} receipts for interval 5, and the fog logs {error_count} unknown records"
    return error_count or not receipt_count, summary


run_test(test_upgrade, interval_s=6, cutoff_s=2, deadline_s=5)
