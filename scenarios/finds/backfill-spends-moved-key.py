#!/usr/bin/env python3
"""A meter of the previous release that moves out of an expired neighborhood never arrives.

A missed file makes the authority add a backfill epoch, as it does after 45 days. The control has current meters.
"""

from harness import operations, rosters, totals
from harness.script import BINARY, IS_CONTROL, PREVIOUS_BINARY, run_test


def test_move(cluster):
    cluster.binary = BINARY if IS_CONTROL else PREVIOUS_BINARY
    cluster.start_deployment({"elm": 11, "oak": 12}, center_count=1)
    if not IS_CONTROL:
        operations.upgrade_servers(cluster, BINARY)
    rosters.expire_roster(cluster, "elm", has_missed_file=True)
    rosters.apply_change_with_rotation(cluster, rosters.format_move(cluster, ["elm-1"], "oak"), "elm", lead_count=8)
    cluster.clock.sleep_intervals(18)
    rows = totals.list_totals(cluster, 0, cluster.clock.get_open_index() - 2)
    count = sum(row["status"] != "published" or bool(row.get("missing_meters")) for row in rows)
    return count, f"{count} totals are not published or lack a meter"


run_test(test_move, cutoff_s=1, deadline_s=1.8)
