#!/usr/bin/env python3
"""After a signed split has missed its time, the center refuses a reset. The control applies the split in time."""

from harness import rosters
from harness.script import IS_CONTROL, run_test


def test_reset(cluster):
    cluster.start_deployment({"elm": 14, "oak": 6})
    split = rosters.sign_change(cluster, rosters.format_split(cluster))
    if IS_CONTROL:
        cluster.run_command(f"roster apply {split}")
    cluster.clock.sleep_intervals(8)
    rosters.rotate_certificate(cluster)
    error = rosters.try_change(cluster, "roster reset --all")
    return error, str(error or "the reset is applied")


run_test(test_reset)
