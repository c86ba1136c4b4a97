#!/usr/bin/env python3
"""The backfill of elm enrolls the meter of a missed move, which oak still has. oak never expired, and loses totals.

The control omits the move.
"""

from harness import rosters, totals
from harness.script import IS_CONTROL, run_test


def test_backfill(cluster):
    cluster.start_deployment({"elm": 22, "oak": 9}, expiry_index=12)
    rosters.apply_change(cluster, "roster rotate oak", lead_count=4)
    cluster.clock.sleep_until(7)
    if not IS_CONTROL:
        rosters.sign_change(cluster, rosters.format_move(cluster, ["oak-1"], "elm"), 11)
    cluster.clock.sleep_until(16)
    rosters.apply_change(cluster, "roster renew", 26)
    cluster.clock.sleep_until(36)
    counts = {name: totals.count_unpublished(totals.list_totals(cluster, 0, 31, name)) for name in cluster.members}
    return counts["oak"], f"unpublished totals: {counts}"


run_test(test_backfill)
