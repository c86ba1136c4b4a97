#!/usr/bin/env python3
"""A meter that was dark through a short epoch, and returns after its expiry, refuses the next epoch.

In the control it returns just after the renewal, instead of before it.
"""

from harness import network, rosters, totals
from harness.script import IS_CONTROL, run_test


def test_renewal(cluster):
    cluster.start_deployment({"elm": 10}, center_count=1)
    cluster.clock.sleep_intervals(2)
    network.set_dark_meters(cluster, ["elm-1"])
    expiry = rosters.apply_short_epoch(cluster, "elm", lead_count=6, interval_count=3)
    cluster.clock.sleep_until(expiry + 8)
    if not IS_CONTROL:
        network.set_dark_meters(cluster, [])
    cluster.clock.sleep_intervals(8)
    rosters.apply_change(cluster, "roster renew --within-days 0", lead_count=6)
    cluster.clock.sleep_intervals(1)
    network.set_dark_meters(cluster, [])
    cluster.clock.sleep_intervals(18)
    last = totals.list_totals(cluster, 0, cluster.clock.get_open_index() - 2)[-1]
    return len(last["included"]) != 10, f"the last total is {last['status']} with {len(last['included'])} of 10 meters"


run_test(test_renewal, cutoff_s=1, deadline_s=1.8)
