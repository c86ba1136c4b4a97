#!/usr/bin/env python3
"""The center refuses a reset that cancels an applied split, and the next rotation enrolls meters twice.

CONTROL=1 omits --cancel-scheduled. NEXT sets the command that follows the reset.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from core_cluster import IS_CONTROL, CommandError, run_scenario


def try_change(cluster, command, lead=5):
    """Plans, signs and applies command, and returns its error or None."""
    try:
        result = cluster.sign_and_apply(cluster.plan_proposal(cluster.get_open_interval() + lead, *command.split()))
        print(command, "->", result.stdout.strip(), flush=True)
    except CommandError as error:
        print(command, "->", error, flush=True)
        return error


def run_test(cluster):
    cluster.create_deployment({"elm": 13})
    first = cluster.get_open_interval() + 12
    cluster.sign_and_apply(cluster.plan_change(first, [f"move,elm-{i},,pine,feeder-1,s0" for i in range(1, 7)]))
    cluster.rotate_certificate()
    error = try_change(cluster, "roster reset --all" + ("" if IS_CONTROL else " --cancel-scheduled"), 7)
    cluster.sleep_until(first + 4)
    try_change(cluster, os.environ.get("NEXT", "roster rotate --all"), 6)
    cluster.sleep_until(first + 17)
    rows = cluster.get_totals(cluster.first_interval, first + 15)
    cluster.print_totals(rows)
    enrolled_count = sum(row["enrolled_count"] for (_, interval), row in rows.items() if interval == first + 14)
    return bool(error) or enrolled_count != 13, f"reset refused: {bool(error)}; {enrolled_count} enrollments for 13 meters"


run_scenario(run_test, interval_s=2, cutoff="800ms", deadline="1500ms")
