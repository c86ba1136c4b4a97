#!/usr/bin/env python3
"""`node drain` of a center node writes the list of nodes that it read at its start, so a later restore has no quorum.

Two of three center nodes are replaced. The control runs the commands one after the other.
drain: both old nodes are drained at the same time.
replace: the second `node replace` runs while the first drain waits for its successor to start.
"""

import re
import time
from pathlib import Path

from harness import operations, totals
from harness.processes import CommandError, SetupError, get_node_address
from harness.script import IS_CONTROL, get_variant, run_test


def list_configured_nodes():
    numbers = re.findall(r"https://127\.0\.74\.1(\d)", Path("deployment/operator-0/config.yaml").read_text())
    return sorted(f"center-{number}" for number in numbers)


def start_drain(cluster, node):
    cluster.start_process(f"drain-{node}", f"node drain {node}")


def wait_for_drain(cluster, node):
    if cluster.processes[f"drain-{node}"].wait(120):
        raise SetupError(f"the drain of {node} failed: {cluster.read_log(f'drain-{node}')}")
    cluster.stop_processes(node)


def test_restore(cluster):
    variant = None if IS_CONTROL else get_variant("drain", "replace")
    cluster.start_deployment({"elm": 6})
    cluster.run_command(f"node replace center-1 {get_node_address('center-3')}")
    if variant == "replace":
        start_drain(cluster, "center-1")
        time.sleep(2)
    cluster.run_command(f"node replace center-2 {get_node_address('center-4')}")
    cluster.start_nodes("center-3", "center-4")
    if variant != "replace":
        start_drain(cluster, "center-1")
    if variant != "drain":
        wait_for_drain(cluster, "center-1")
    start_drain(cluster, "center-2")
    for node in "center-1", "center-2":
        wait_for_drain(cluster, node)
    cluster.centers = ["center-0", "center-3", "center-4"]
    configured = list_configured_nodes()
    summary = f"the members are {cluster.centers}, and config.yaml lists {configured}"
    cluster.run_command("status --wait")
    cluster.run_command("backup create center.backup")
    operations.destroy_center(cluster)
    try:
        operations.restore_center(cluster, "center.backup")
    except CommandError as error:
        print(f"BUG: {summary}; after a restore: {error}")
        raise SystemExit from None  # run_test would read the totals.
    totals.require_new_totals(cluster, "elm", 2)
    cluster.run_command("node list")
    return configured != cluster.centers, summary


run_test(test_restore, cutoff_s=1, deadline_s=1.9)
