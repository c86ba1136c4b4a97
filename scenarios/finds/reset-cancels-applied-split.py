#!/usr/bin/env python3
"""The center refuses a reset that cancels an applied split, and the next rotation enrolls meters twice.

The control omits --cancel-scheduled.
"""

from harness import rosters, totals
from harness.script import IS_CONTROL, run_test


def test_reset(cluster):
    cluster.start_deployment({"elm": 13})
    first = cluster.clock.get_open_index() + 12
    rosters.apply_change(cluster, rosters.format_split(cluster), first)
    rosters.rotate_certificate(cluster)
    flags = "" if IS_CONTROL else "--cancel-scheduled"
    error = rosters.try_change(cluster, f"roster reset --all {flags}", lead_count=7)
    cluster.clock.sleep_until(first + 4)
    rosters.try_change(cluster, "roster rotate --all", lead_count=6)
    cluster.clock.sleep_until(first + 17)
    enrolled_count = totals.count_enrolled(cluster, first + 14)
    return error or enrolled_count != 13, f"{enrolled_count} enrollments for 13 meters; error of the reset: {error}"


run_test(test_reset)
