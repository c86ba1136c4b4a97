#!/usr/bin/env python3
"""Machines that were deleted from `peers` for a restore return with their disks, and form a second center.

Only center-0 survives a power cut, and is restored alone, as docs/operations.md describes. The others are drained.
Later center-0 and the fog nodes restart. The variant is the size of the center.
In the control they return with empty data directories.
"""

import json
import re
import shutil
import time
from pathlib import Path

from harness import operations, totals
from harness.processes import get_node_address
from harness.script import IS_CONTROL, get_variant, run_test


def list_old_totals(cluster, token, first, end):
    original, cluster.environment["FOGSUM_TOKEN"] = cluster.environment["FOGSUM_TOKEN"], token
    result = cluster.run_command(
        f"totals --format jsonl --url https://{get_node_address('center-1')}:7412 --ca deployment/ca.pem "
        f"--from {cluster.clock.format_start(first)} --to {cluster.clock.format_start(end)}",
        check=False,
    )
    cluster.environment["FOGSUM_TOKEN"] = original
    return [json.loads(line) for line in result.stdout.splitlines()]


def test_return(cluster):
    cluster.start_deployment({"elm": 6}, center_count=int(get_variant("4", "6")), lead_s=18)
    cluster.run_command("backup create center.backup")
    old_token, absent = cluster.environment["FOGSUM_TOKEN"], cluster.centers[1:]
    cluster.kill_processes(*cluster.centers)
    fog_configs = {path: path.read_text() for path in Path("deployment").glob("fog-*/config.yaml")}
    for node in absent:
        shutil.copytree(f"deployment/{node}", f"machines/{node}")
    shutil.rmtree("deployment/center-0/data")
    config = Path("deployment/center-0/config.yaml")
    config.write_text(re.sub(r"(?m)^ +[1-5]: .*\n", "", config.read_text()))
    cluster.centers = ["center-0"]
    operations.restore_center(cluster, "center.backup")
    for node in absent:
        cluster.run_command(f"node drain {node}")
    for path, text in fog_configs.items():  # The manual does not copy the new files to running fog nodes.
        path.write_text(text)
    totals.require_new_totals(cluster, "elm", 5)
    end = cluster.clock.get_open_index() - 2
    for node in absent:
        if IS_CONTROL:
            shutil.rmtree(f"machines/{node}/data")
        cluster.start_process(node, f"center --config machines/{node}/config.yaml")
    time.sleep(12)
    statuses = [row["status"] for row in list_old_totals(cluster, old_token, end - 1, end)]
    cluster.stop_processes("center-0", *cluster.fogs)
    cluster.start_nodes(*cluster.fogs)
    time.sleep(4)
    cluster.start_nodes("center-0")
    time.sleep(25)
    old_rows = list_old_totals(cluster, old_token, end, cluster.clock.get_open_index())
    old_intervals = {row["interval"] for row in old_rows if totals.is_published(row)}
    cluster.stop_processes(*absent)
    time.sleep(30)
    rows = totals.list_totals(cluster, 0, cluster.clock.get_open_index() - 2)
    unpublished = {row["interval"] for row in rows if not totals.is_published(row)}
    return statuses or unpublished, (
        f"with the revoked token, the old nodes call a published total {statuses}; they publish {len(old_intervals)}; "
        f"30 s after their stop the center lacks {len(unpublished)} totals, {len(unpublished & old_intervals)} of those"
    )


run_test(test_return, cutoff_s=1, deadline_s=1.9)
