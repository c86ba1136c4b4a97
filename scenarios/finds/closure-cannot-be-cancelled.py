#!/usr/bin/env python3
"""A closure cannot be cancelled while the routine renewal is scheduled. The control omits the renewal."""

from harness import rosters, totals
from harness.script import IS_CONTROL, run_test


def test_cancellation(cluster):
    cluster.start_deployment({"elm": 10, "oak": 10})
    cluster.clock.sleep_intervals(3)
    notice_count = cluster.clock.count_intervals(days=2)
    if not IS_CONTROL:
        rosters.apply_change(cluster, "roster renew", lead_count=notice_count)
    cluster.clock.sleep_intervals(110)  # Every meter installs the renewal, and uploads its next key.
    rosters.apply_change(cluster, "neighborhood close oak", lead_count=notice_count)
    for _ in range(13):  # docs/grid.md allows 96 intervals for the uploads.
        cluster.clock.sleep_intervals(10)
        if not (error := rosters.try_change(cluster, "roster cancel oak", lead_count=20)):
            break
    else:
        return True, f"the closure cannot be cancelled after 130 intervals: {error}"
    first = cluster.clock.get_open_index() + 12
    stopped = [name for name in cluster.members if not totals.wait_for_publication(cluster, name, first, timeout_s=60)]
    return stopped, f"the closure is cancelled; neighborhoods without a later total: {stopped}"


run_test(test_cancellation, interval_s=1, cutoff_s=0.333, deadline_s=0.833)
