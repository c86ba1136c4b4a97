#!/usr/bin/env python3
"""A restore restarts the Raft term, so the disk of a node that predates it can have the highest one.

center-3 is absent during a first restore, and keeps its disk. A rotation is applied, and two more disks are lost.
In the control, center-3 has an empty disk, so the other backup is restored.
"""

import re
import shutil

from harness import operations, rosters, totals
from harness.script import IS_CONTROL, run_test


def test_restore(cluster):
    cluster.start_deployment({"elm": 6}, center_count=4, lead_s=16)
    operations.restart_nodes(cluster, cluster.centers)
    cluster.run_command("backup create center.backup")
    cluster.kill_processes(cluster.centers.pop())
    if IS_CONTROL:
        shutil.rmtree("deployment/center-3/data")
    operations.destroy_center(cluster)
    operations.restore_center(cluster, "center.backup")
    cluster.clock.sleep_intervals(6)
    rosters.apply_change(cluster, "roster rotate elm")
    totals.require_new_totals(cluster, "elm", 8)
    end = cluster.clock.get_open_index() - 1
    if totals.count_unpublished(totals.list_totals(cluster, 0, end)):
        return True, "the first restore has lost a total"
    cluster.kill_processes(*cluster.centers)
    backups = []
    for node in "center-2", "center-3":
        result = cluster.run_command(
            f"center backup-offline {node}.backup --config deployment/{node}/config.yaml", False
        )
        if position := re.search(r"history (\d+), term (\d+), index (\d+)", result.stdout):
            backups.append((*map(int, position.groups()), f"{node}.backup"))
    cluster.centers.append("center-3")
    for node in cluster.centers:
        shutil.rmtree(f"deployment/{node}/data", ignore_errors=True)
    operations.restore_center(cluster, max(backups)[-1])
    cluster.clock.sleep_intervals(15)
    lost_count = totals.count_unpublished(totals.list_totals(cluster, 0, end))
    unpublished_count, summary = totals.check_all_published(cluster)
    return unpublished_count, f"backups {backups}; {summary}, of which {lost_count} were published before"


run_test(test_restore, cutoff_s=1, deadline_s=1.9)
