#!/usr/bin/env python3
"""The file of a split is accepted after its cancellation, and enrolls meters twice. The control does not apply it."""

from harness import rosters, totals
from harness.script import IS_CONTROL, run_test


def test_split(cluster):
    cluster.start_deployment({"elm": 24, "oak": 6})
    first = cluster.clock.get_open_index() + 12
    split = rosters.sign_change(cluster, rosters.format_split(cluster), first)
    rosters.apply_change(cluster, rosters.format_change(cluster, "retire,elm-20") + " --cancel-scheduled", first - 4)
    if not IS_CONTROL:
        cluster.run_command(f"roster apply {split}", check=False)
    cluster.clock.sleep_until(first + 8)
    enrolled_count = totals.count_enrolled(cluster, first + 5)
    return enrolled_count != 29, f"{enrolled_count} enrollments for 29 meters"


run_test(test_split)
