#!/usr/bin/env python3
"""A renewal 700 intervals after the roster's expiry does not publish the totals that meters still keep.

It takes 13 minutes. The control renews after 600 intervals.
backfill: a missed file makes the authority add a backfill epoch, as it does after 45 days.
lines: the meters read lines instead of a file. old-meters: they run the previous release.
"""

from harness import meters, operations, rosters, totals
from harness.script import BINARY, IS_CONTROL, PREVIOUS_BINARY, get_variant, run_test

VARIANT = get_variant("extension", "backfill", "lines", "old-meters")


def test_renewal(cluster):
    cluster.binary = PREVIOUS_BINARY if VARIANT == "old-meters" else BINARY
    start_meters = meters.start_line_meters if VARIANT == "lines" else meters.start_file_meters
    cluster.start_deployment({"elm": 5, "oak": 5}, start_meters, center_count=1)
    if VARIANT == "old-meters":
        operations.upgrade_servers(cluster, BINARY)
    cluster.clock.sleep_intervals(5)
    expiry = rosters.apply_short_epoch(cluster, "oak", lead_count=10, interval_count=10)
    cluster.clock.sleep_until(expiry - 6)
    if VARIANT == "backfill":
        rosters.sign_change(cluster, "roster rotate oak", expiry)
    renewal = expiry + (600 if IS_CONTROL else 700)
    cluster.clock.sleep_until(renewal)
    rosters.apply_change(cluster, "roster renew --within-days 0", lead_count=10)
    cluster.clock.sleep_intervals(50)
    rows = totals.list_totals(cluster, renewal - 600, cluster.clock.get_open_index() - 2, "oak")
    lost_count = totals.count_unpublished(rows)
    return lost_count, f"{lost_count} totals from 600 intervals before the renewal on are not published"


run_test(test_renewal, interval_s=1, cutoff_s=0.6, deadline_s=0.9)
