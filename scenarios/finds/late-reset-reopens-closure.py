#!/usr/bin/env python3
"""`roster reset --all` reopens a neighborhood whose closure is in force, so final roll-ups change.

The reset is planned for a time before the closure, and signed late, which postpones it beyond the closure.
The variant is the command that closes ash. The control plans the reset again before it is signed.
"""

from harness import rosters, totals
from harness.processes import SetupError
from harness.script import IS_CONTROL, get_variant, run_test

ACTION = get_variant("close", "merge")


def list_rollups(cluster, first, end):
    span = f"--from {cluster.clock.format_start(first)} --to {cluster.clock.format_start(end)}"
    rows = totals.query_rows(cluster, f"--group-by fleet --period interval {span}")
    return [{key: row[key] for key in ("final", "complete", "total_wh", "expected_count")} for row in rows]


def test_reset(cluster):
    clock = cluster.clock
    cluster.start_deployment({"elm": 10, "ash": 6}, center_count=1)
    clock.sleep_intervals(3)
    closure = clock.get_open_index() + 14
    rosters.apply_change(
        cluster, "neighborhood " + {"close": "close ash", "merge": "merge ash --into elm"}[ACTION], closure
    )
    clock.sleep_until(closure - 7)
    rosters.rotate_certificate(cluster)
    proposal = rosters.plan_change(cluster, "roster reset --all", closure - 1) if not IS_CONTROL else None
    clock.sleep_until(closure + 6)
    before = list_rollups(cluster, closure, closure + 4)
    if not all(row["final"] and row["complete"] for row in before):
        raise SetupError(f"the roll-ups are not final: {before}")
    path = rosters.sign_proposal(cluster, proposal or rosters.plan_change(cluster, "roster reset --all"))
    error = cluster.run_command(f"roster apply {path}", check=False).stderr
    clock.sleep_intervals(18)
    after = list_rollups(cluster, closure, closure + 4)
    cluster.run_command("status", check=False)
    return before != after, f"the reset's error: {error!r}; a roll-up was {before[0]}, and is {after[0]}"


run_test(test_reset, cutoff_s=1, deadline_s=1.9)
