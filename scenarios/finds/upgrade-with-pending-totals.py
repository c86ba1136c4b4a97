#!/usr/bin/env python3
"""Follows the upgrade in CHANGELOG.md from the previous release, with totals that are not final.

elm has reports that no center has seen. One of their meters then stays dark, so only the fog's logs have its reports.
oak has provisional totals, because 3 of its 12 meters are dark until every program is upgraded.
Each must be published with every meter, no earlier row may change, and the export must have each outcome once.
The variant is the signal that stops the previous release. The control starts with the current release.
"""

import signal

from harness import exports, meters, network, operations, totals
from harness.processes import SetupError
from harness.script import BINARY, IS_CONTROL, PREVIOUS_BINARY, get_variant, run_test
from harness.timing import wait_until

STOP_SIGNAL = signal.Signals[get_variant("SIGTERM", "SIGKILL")]


def create_pending_totals(cluster, first):
    """Stops the center, and returns its final rows and an index up to which the fog has stored elm's reports."""
    cluster.clock.sleep_until(first + 0.8)
    network.set_dark_meters(cluster, cluster.members["oak"][:3])
    cluster.clock.sleep_until(first + 3.8)
    rows = totals.list_totals(cluster, 0, first + 3)
    cluster.stop_processes("export", *cluster.centers, signal_number=STOP_SIGNAL)
    if not any(row["status"] == "withheld" and not row["final"] for row in rows):
        raise SetupError("no total is provisional before the upgrade")
    index = cluster.clock.get_open_index() + 1
    cluster.clock.sleep_until(index + 2.8)  # The replicas fsync a report within about 3 s.
    network.set_dark_meters(cluster, ["elm-1", *cluster.members["oak"][:3]])
    return [row for row in rows if row["final"]], index


def upgrade_programs(cluster):
    cluster.stop_processes(*cluster.fogs, signal_number=STOP_SIGNAL)
    operations.upgrade_center(cluster, BINARY)
    cluster.start_nodes(*cluster.fogs)
    exports.start_export(cluster)
    cluster.clock.sleep_intervals(3)
    cluster.stop_processes(*cluster.meters, signal_number=STOP_SIGNAL)
    meters.start_file_meters(cluster, cluster.meters)


def test_upgrade(cluster):
    cluster.binary = BINARY if IS_CONTROL else PREVIOUS_BINARY
    cluster.start_deployment({"elm": 12, "oak": 12})
    exports.start_export(cluster)
    first = cluster.clock.get_open_index() + 1
    final_rows, stored_index = create_pending_totals(cluster, first)
    upgrade_programs(cluster)
    network.set_dark_meters(cluster, ["elm-1"])
    end = cluster.clock.get_open_index() + 2
    wait_until(lambda: totals.count_unpublished(totals.list_totals(cluster, 0, end)) == 0, 90, 1)
    cluster.clock.sleep_intervals(1)
    rows, export_counts = totals.list_totals(cluster, 0, end), exports.count_rows("export")
    cluster.stop_processes("export")
    failure_counts = {
        "unpublished": 2 * end - sum(map(totals.is_published, rows)),
        "changed": sum(row not in rows for row in final_rows),
        "lack a meter": sum(len(row["included"]) != 12 for row in rows if first <= row["index"] <= stored_index),
        "not exported once": sum(export_counts[row["interval"]] != 2 for row in rows),
    }
    return any(failure_counts.values()), f"of {2 * end} totals: {failure_counts}"


run_test(test_upgrade, interval_s=4, cutoff_s=1.5, deadline_s=3)
