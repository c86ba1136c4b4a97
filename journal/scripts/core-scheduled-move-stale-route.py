#!/usr/bin/env python3
"""Meters with a scheduled merge never refresh the destination's route, so replacing its fog nodes strands them.

ash merges into oak after a notice. During the notice oak's three fog nodes are replaced one at a time, as in
docs/operations.md and without --force. No process fails, and no meter is dark.
CONTROL=1 applies the merge after the replacements instead of before them.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from core_cluster import IS_CONTROL, run_scenario


def run_test(cluster):
    cluster.create_deployment({"ash": 10, "oak": 12}, fog_count=6, substations={"ash": "s0", "oak": "s3"})
    for mesh, nodes in ("s0", "fog-0,fog-1,fog-2"), ("s3", "fog-3,fog-4,fog-5"):
        cluster.run_command("mesh", "set", mesh, "--nodes", nodes)
    cluster.sleep_intervals(4)
    merge_interval = cluster.get_open_interval() + 52

    def apply_merge():
        cluster.sign_and_apply(cluster.plan_proposal(merge_interval, "neighborhood", "merge", "ash", "--into", "oak"))

    if not IS_CONTROL:
        apply_merge()
    cluster.sleep_until(merge_interval - 23)  # Meters install an epoch within half of its notice.
    for index in 3, 4, 5:
        cluster.run_command("node", "replace", f"fog-{index}", f"127.0.74.{23 + index}")
        cluster.start_nodes(f"fog-{index + 3}")
        cluster.run_command("node", "drain", f"fog-{index}")
        cluster.stop_processes(f"fog-{index}")
        cluster.log_message(f"fog-{index + 3} has replaced fog-{index}")
        cluster.sleep_intervals(4)
    if IS_CONTROL:
        apply_merge()
    end = merge_interval + 15
    cluster.sleep_until(end + 1)
    rows = cluster.get_totals(cluster.first_interval, end)
    cluster.print_totals(rows)
    print(cluster.list_events("ash-1")[-2:])
    lost_count = sum(rows["oak", interval]["status"] != "published" for interval in range(merge_interval, end))
    return lost_count > 0, f"{lost_count} of 15 totals of oak after the merge are not published"


run_scenario(run_test, interval_s=2, cutoff="800ms", deadline="1500ms")
