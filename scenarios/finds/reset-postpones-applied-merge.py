#!/usr/bin/env python3
"""A punctual `roster reset --all` postpones the closure of an applied merge, but not its destination's epoch.

The merge and a later retirement in its destination are planned together, and both are applied.
The control applies the merge before it plans the retirement.
"""

from harness import rosters, totals
from harness.script import IS_CONTROL, run_test


def test_reset(cluster):
    clock = cluster.clock
    cluster.start_deployment({"elm": 22, "ash": 6}, center_count=1)
    clock.sleep_intervals(3)
    merge = clock.get_open_index() + 16
    retirement = merge + 14
    path = rosters.sign_change(cluster, "neighborhood merge ash --into elm", merge)
    if IS_CONTROL:
        cluster.run_command(f"roster apply {path}")
    proposal = rosters.plan_change(cluster, rosters.format_change(cluster, "retire,elm-1"), retirement)
    cluster.run_command(f"roster apply {path}")
    cluster.run_command(f"roster apply {rosters.sign_proposal(cluster, proposal)}")
    clock.sleep_until(merge - 8)
    rosters.rotate_certificate(cluster)
    error = rosters.try_change(cluster, "roster reset --all", index=merge - 2)
    clock.sleep_until(retirement + 5)
    rows = totals.list_totals(cluster, merge, retirement + 3)
    unpublished = [(row["neighborhood"], row["index"]) for row in rows if not totals.is_published(row)]
    enrolled_count = totals.count_enrolled(cluster, merge + 3)
    return (
        unpublished or enrolled_count != len(cluster.meters),
        f"the reset's error: {error}; {enrolled_count} enrollments of {len(cluster.meters)} meters after the merge; "
        f"{len(unpublished)} totals are not published: {unpublished[:1]} to {unpublished[-1:]}",
    )


run_test(test_reset, cutoff_s=1, deadline_s=1.9)
