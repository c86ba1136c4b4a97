#!/usr/bin/env python3
"""A reset is planned before an applied merge, for a time after it. The merge's cancellation was signed and missed.

punctual: it is signed and applied at once. late: it is signed once the merge is in force.
The control omits the cancellation.
"""

from harness import rosters, totals
from harness.script import IS_CONTROL, get_variant, run_test


def test_reset(cluster):
    clock = cluster.clock
    cluster.start_deployment({"elm": 10, "ash": 6}, center_count=1)
    clock.sleep_intervals(3)
    merge = clock.get_open_index() + 18
    rosters.apply_change(cluster, "neighborhood merge ash --into elm", merge)
    clock.sleep_until(merge - 10)
    if not IS_CONTROL:
        rosters.sign_change(cluster, "roster cancel ash", merge - 5)
    rosters.rotate_certificate(cluster)
    clock.sleep_until(merge - 3)
    proposal = rosters.plan_change(cluster, "roster reset --all", merge + 8)
    if get_variant("punctual", "late") == "late":
        clock.sleep_until(merge + 3)
    error = cluster.run_command(f"roster apply {rosters.sign_proposal(cluster, proposal)}", check=False).stderr
    clock.sleep_until(merge + 18)
    rows = totals.list_totals(cluster, merge, merge + 15)
    unpublished = [(row["neighborhood"], row["index"]) for row in rows if not totals.is_published(row)]
    enrolled_count = totals.count_enrolled(cluster, merge + 3)
    return (
        unpublished or enrolled_count != len(cluster.meters),
        f"the reset's error: {error!r}; {enrolled_count} enrollments of {len(cluster.meters)} meters after the merge; "
        f"{len(unpublished)} totals are not published: {unpublished[:1]} to {unpublished[-1:]}",
    )


run_test(test_reset, cutoff_s=1, deadline_s=1.9)
