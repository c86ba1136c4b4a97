#!/usr/bin/env python3
"""roster reset --cancel-scheduled succeeds, but a scheduled closure or merge still takes effect.

CONTROL=1 uses roster cancel. VARIANT=merge schedules a merge into oak.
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
    cluster.create_deployment({"elm": 7, "oak": 7})
    first = cluster.get_open_interval() + 22
    is_merge = os.environ.get("VARIANT") == "merge"
    cluster.sign_and_apply(cluster.plan_proposal(first, "neighborhood", *(["merge", "elm", "--into", "oak"] if is_merge else ["close", "elm"])))
    cluster.sleep_until(first - 8)
    cluster.rotate_certificate()
    error = try_change(cluster, "roster cancel elm" if IS_CONTROL else "roster reset --all --cancel-scheduled")
    cluster.sleep_until(first + 5)
    rows = cluster.get_totals(cluster.first_interval, first + 4)
    cluster.print_totals(rows)
    enrolled_count = sum(row["enrolled_count"] for (_, interval), row in rows.items() if interval == first + 3)
    return not error and enrolled_count != 14, f"{enrolled_count} of 14 meters are enrolled; error: {error}"


run_scenario(run_test, interval_s=2, cutoff="800ms", deadline="1500ms")
