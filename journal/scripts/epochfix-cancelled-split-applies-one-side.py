#!/usr/bin/env python3
"""The file of a cancelled split is accepted after its cancellation, and puts meters in two neighborhoods.

CONTROL=1 does not apply the file of the split.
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
    cluster.create_deployment({"elm": 24, "oak": 6})
    first = cluster.get_open_interval() + 12
    split = cluster.sign_proposal(cluster.plan_change(first, [f"move,elm-{i},,pine,feeder-1,s0" for i in range(1, 7)]))
    cluster.sign_and_apply(cluster.plan_change(first - int(os.environ.get("ADVANCE", 4)), ["retire,elm-20"], "--cancel-scheduled"))
    if not IS_CONTROL:
        result = cluster.run_command("roster", "apply", split, check=False)
        print(result.stdout, result.stderr)
    cluster.sleep_until(first + 8)
    rows = cluster.get_totals(cluster.first_interval, first + 6)
    cluster.print_totals(rows)
    for command in "roster renew", "roster rotate --all":
        try_change(cluster, command)
    enrolled_count = sum(row["enrolled_count"] for (_, interval), row in rows.items() if interval == first + 5)
    return enrolled_count != 29, f"{enrolled_count} enrollments for 29 meters"


run_scenario(run_test, interval_s=2, cutoff="800ms", deadline="1500ms")
