#!/usr/bin/env python3
"""After a routine renewal of the authority's certificate, a change that names a closed neighborhood reopens it.

It reopens from its closure on, so roll-ups that were final and complete are no longer either.
The variant is the action of the change. The control omits the new certificate, and the change is refused.
"""

from harness import rosters, totals
from harness.processes import SetupError
from harness.script import IS_CONTROL, get_variant, run_test


def list_rollups(cluster, first, end):
    span = f"--from {cluster.clock.format_start(first)} --to {cluster.clock.format_start(end)}"
    rows = totals.query_rows(cluster, f"--group-by fleet --period interval {span}")
    return [{key: row[key] for key in ("final", "complete", "total_wh", "coverage_percent")} for row in rows]


def test_reopening(cluster):
    cluster.start_deployment({"elm": 10, "ash": 6})
    new_meters = [f"ash-{number}" for number in range(7, 13)]
    cluster.register_meters(new_meters)
    closure = cluster.clock.get_open_index() + 5
    rosters.apply_change(cluster, "neighborhood close ash", closure)
    cluster.clock.sleep_until(closure + 6)
    before = list_rollups(cluster, closure, closure + 4)
    if not all(row["final"] and row["complete"] for row in before):
        raise SetupError(f"the roll-ups are not final: {before}")
    if not IS_CONTROL:
        rosters.rotate_certificate(cluster)
    commands = {
        "add": rosters.format_change(cluster, *(f"add,{meter},ash" for meter in new_meters)),
        "move": rosters.format_move(cluster, ["elm-1"], "ash"),
    }
    error = rosters.try_change(cluster, commands[get_variant("add", "move")])
    cluster.clock.sleep_intervals(8)
    after = list_rollups(cluster, closure, closure + 4)
    return before != after, f"the change's error: {error}; a roll-up was {before[0]}, and is {after[0]}"


run_test(test_reopening, cutoff_s=1, deadline_s=1.9)
