#!/usr/bin/env python3
"""Meters with a scheduled merge never refresh the destination's route, and miss the replacement of its fog nodes.

The control applies the merge after the replacements.
"""

from harness import rosters, totals
from harness.processes import get_node_address
from harness.script import IS_CONTROL, run_test


def test_merge(cluster):
    cluster.start_deployment({"ash": 10, "oak": 12}, fog_count=6, substations=["s0", "s3"])
    cluster.run_command("mesh set s0 --nodes fog-0,fog-1,fog-2")
    cluster.run_command("mesh set s3 --nodes fog-3,fog-4,fog-5")
    cluster.clock.sleep_intervals(4)
    first = cluster.clock.get_open_index() + 52
    if not IS_CONTROL:
        rosters.apply_change(cluster, "neighborhood merge ash --into oak", first)
    cluster.clock.sleep_until(first - 23)  # Meters install an epoch within half of its notice.
    for old, new in ("fog-3", "fog-6"), ("fog-4", "fog-7"), ("fog-5", "fog-8"):
        cluster.run_command(f"node replace {old} {get_node_address(new)}")
        cluster.start_nodes(new)
        cluster.run_command(f"node drain {old}")
        cluster.stop_processes(old)
        cluster.clock.sleep_intervals(4)
    if IS_CONTROL:
        rosters.apply_change(cluster, "neighborhood merge ash --into oak", first)
    cluster.clock.sleep_until(first + 16)
    lost_count = totals.count_unpublished(totals.list_totals(cluster, first, first + 15, "oak"))
    return lost_count, f"{lost_count} of 15 totals of oak after the merge are not published"


run_test(test_merge)
