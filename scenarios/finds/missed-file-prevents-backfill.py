#!/usr/bin/env python3
"""After a signed file that was not applied, the renewal of an expired roster neither extends nor backfills it.

elm misses an amendment before the expiry, and oak a rotation after it. The control omits both files.
"""

from harness import rosters, totals
from harness.script import IS_CONTROL, run_test


def test_renewal(cluster):
    cluster.start_deployment({"elm": 22, "oak": 10}, expiry_index=10)
    if not IS_CONTROL:
        rosters.sign_change(cluster, rosters.format_change(cluster, "retire,elm-1"), lead_count=4)
        cluster.clock.sleep_until(12)
        rosters.sign_change(cluster, "roster rotate oak", 16)
    cluster.clock.sleep_until(15)
    rosters.apply_change(cluster, "roster renew", 20)
    cluster.clock.sleep_until(25)
    lost_count = sum(row["reason"] == "no_roster" for row in totals.list_totals(cluster, 0, 24))
    return lost_count, f"{lost_count} totals have no roster"


run_test(test_renewal)
