#!/usr/bin/env python3
"""The cancellation of an expired neighborhood's scheduled closure has no backfill.

The control omits the closure, and rotates. In the variant unapplied, the closure is only signed.
"""

from harness import rosters, totals
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("applied", "unapplied")


def test_cancellation(cluster):
    cluster.start_deployment({"elm": 11}, center_count=1, expiry_index=8)
    cluster.clock.sleep_until(11)
    command = "roster rotate elm"
    if not IS_CONTROL:
        lead_count = cluster.clock.count_intervals(days=7)
        closure = rosters.sign_change(cluster, "neighborhood close elm", lead_count=lead_count, rules=["size"])
        if VARIANT == "applied":
            cluster.run_command(f"roster apply {closure}")
            command = "roster cancel elm"
        else:
            rosters.withdraw_proposals(cluster)
            command += " --cancel-scheduled"
    cluster.clock.sleep_intervals(3)
    rosters.apply_change(cluster, command)
    cluster.clock.sleep_intervals(14)
    return totals.check_all_published(cluster)


run_test(test_cancellation, cutoff_s=1, deadline_s=1.8)
