#!/usr/bin/env python3
"""The cancellation of an applied split is signed late. It closes the new neighborhood, and returns none of its meters.

The control signs it in time.
"""

from harness import rosters, totals
from harness.processes import CommandError
from harness.script import IS_CONTROL, run_test


def test_cancellation(cluster):
    clock = cluster.clock
    cluster.start_deployment({"elm": 14}, center_count=1)
    clock.sleep_intervals(2)
    split = clock.get_open_index() + 14
    rosters.apply_change(cluster, rosters.format_split(cluster), split)
    clock.sleep_until(split - 6)
    proposal = rosters.plan_change(cluster, "roster cancel elm", split - 1)
    if not IS_CONTROL:
        clock.sleep_until(split + 2)
    error = None
    try:
        cluster.run_command(f"roster apply {rosters.sign_proposal(cluster, proposal)}")
    except CommandError as refusal:
        error = refusal
    clock.sleep_until(split + 14)
    cluster.run_command("meter show elm-1")
    cluster.run_command("status", check=False)
    enrolled_count = totals.count_enrolled(cluster, split + 12)
    return enrolled_count != len(
        cluster.meters
    ), f"{enrolled_count} of {len(cluster.meters)} meters are enrolled; refusal: {error}"


run_test(test_cancellation, cutoff_s=1, deadline_s=1.9)
