#!/usr/bin/env python3
"""A running fog node that is cut off across a restore never fetches the outcome copies that it missed.

Both followers are cut off from the center around a drill. Later the leader's disk and the center are lost together.
The control restarts the center in place of the drill.
"""

import shutil

from harness import network, operations, totals
from harness.script import IS_CONTROL, run_test


def test_copies(cluster):
    cluster.start_deployment({"elm": 6})
    cluster.run_command("backup create center.backup")
    network.partition_nodes(["fog-1", "fog-2"], cluster.centers)
    cluster.clock.sleep_intervals(3)
    if IS_CONTROL:
        cluster.kill_processes(*cluster.centers)
        cluster.start_nodes(*cluster.centers)
        cluster.run_command("token list")  # It waits for a leader.
    else:
        operations.destroy_center(cluster)
        operations.restore_center(cluster, "center.backup")
    totals.require_new_totals(cluster, "elm", 4)
    network.remove_partitions()
    cluster.clock.sleep_intervals(6)
    cluster.run_command("status --wait")
    end = cluster.clock.get_open_index() - 1
    before = [row for row in totals.list_totals(cluster, 0, end) if row["final"]]
    cluster.clock.sleep_intervals(3)
    operations.destroy_center(cluster)
    cluster.kill_processes("fog-0")
    shutil.rmtree("deployment/fog-0/data")
    cluster.start_nodes("fog-0")
    operations.restore_center(cluster, "center.backup")
    cluster.clock.sleep_intervals(7)
    after = totals.list_totals(cluster, 0, end)
    lost = [row["index"] for row in before if row not in after]
    return bool(lost), f"of {len(before)} final totals, these are lost or changed: {lost}"


run_test(test_copies, interval_s=3, cutoff_s=1, deadline_s=2.5)
