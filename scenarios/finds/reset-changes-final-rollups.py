#!/usr/bin/env python3
"""A closure that a stolen authority key signed is in force. The reset of docs/key-rotation.md changes final rows.

The control omits the reset.
"""

import shutil
from pathlib import Path

from harness import rosters, totals
from harness.processes import SetupError
from harness.script import IS_CONTROL, run_test


def read_final_values(cluster, closure):
    span = f"--from {cluster.clock.format_start(closure)} --to {cluster.clock.format_start(closure + 4)}"
    rows = totals.query_rows(cluster, f"--group-by fleet --period interval {span}")
    (last_row,) = totals.list_totals(cluster, closure - 1, closure, "ash")
    keys = "final", "complete", "total_wh", "coverage_percent"
    return [{key: row[key] for key in keys} for row in rows], last_row.get("closing", False)


def test_reset(cluster):
    cluster.start_deployment({"elm": 10, "ash": 6})
    shutil.copytree("authority", "genuine")
    closure = cluster.clock.get_open_index() + 5
    rosters.apply_change(cluster, "neighborhood close ash", closure)
    Path("authority").rename("stolen")
    Path("genuine").rename("authority")
    cluster.clock.sleep_until(closure + 6)
    before = read_final_values(cluster, closure)
    if not all(row["final"] and row["complete"] for row in before[0]):
        raise SetupError(f"the roll-ups are not final: {before}")
    rosters.rotate_certificate(cluster)
    error = None if IS_CONTROL else rosters.try_change(cluster, "roster reset --all")
    cluster.clock.sleep_intervals(12)
    after = read_final_values(cluster, closure)
    return before != after, (
        f"the reset's error: {error}; a roll-up was {before[0][0]}, and is {after[0][0]}; "
        f"closing was {before[1]}, and is {after[1]}"
    )


run_test(test_reset, cutoff_s=1, deadline_s=1.9)
