#!/usr/bin/env python3
"""A scheduled closure or merge takes effect despite `roster reset --cancel-scheduled`.

The control uses `roster cancel`.
"""

from harness import rosters, totals
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("close", "merge")


def test_reset(cluster):
    cluster.start_deployment({"elm": 7, "oak": 7})
    first = cluster.clock.get_open_index() + 22
    command = "neighborhood merge elm --into oak" if VARIANT == "merge" else "neighborhood close elm"
    rosters.apply_change(cluster, command, first)
    cluster.clock.sleep_until(first - 8)
    rosters.rotate_certificate(cluster)
    error = rosters.try_change(cluster, "roster cancel elm" if IS_CONTROL else "roster reset --all --cancel-scheduled")
    cluster.clock.sleep_until(first + 5)
    enrolled_count = totals.count_enrolled(cluster, first + 3)
    return not error and enrolled_count != 14, f"{enrolled_count} of 14 meters are enrolled; error: {error}"


run_test(test_reset)
