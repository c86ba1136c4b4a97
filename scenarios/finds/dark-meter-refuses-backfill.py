#!/usr/bin/env python3
"""Meters that first see a backfill epoch after its end refuse it, and drop their readings.

A missed file makes the authority add that epoch, as it does after 45 days. In the control they return before its end.
"""

from harness import network, rosters, totals
from harness.script import IS_CONTROL, run_test


def test_backfill(cluster):
    cluster.start_deployment({"elm": 10}, center_count=1)
    cluster.clock.sleep_intervals(2)
    expiry = rosters.apply_short_epoch(cluster, "elm", lead_count=6, interval_count=4)
    cluster.clock.sleep_until(expiry - 4)
    rosters.sign_change(cluster, "roster rotate elm", expiry)
    cluster.clock.sleep_until(expiry + 5)
    network.set_dark_meters(cluster, ["elm-1", "elm-2"])
    rosters.apply_change(cluster, "roster renew --within-days 0", lead_count=9)
    cluster.clock.sleep_intervals(2 if IS_CONTROL else 12)
    network.set_dark_meters(cluster, [])
    cluster.clock.sleep_intervals(14)
    return totals.check_all_published(cluster)


run_test(test_backfill, cutoff_s=1, deadline_s=1.8)
