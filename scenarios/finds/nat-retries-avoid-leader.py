#!/usr/bin/env python3
"""Behind a NAT with 12% loss, a lost report omits a meter if the followers cannot pass its retries to the leader.

stale: both followers lose the center, except in the control, and a new epoch begins.
dead: both followers are stopped, or one in the control.
"""

from harness import network, rosters, totals
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("stale", "dead")
TOTAL_COUNT = 14


def test_retries(cluster):
    cluster.start_deployment({"elm": 40}, center_count=1)
    cluster.run_command("mesh set --all --nat")
    cluster.clock.sleep_intervals(2)
    network.enable_nat(1)
    network.enable_loss(12)
    first = cluster.clock.get_open_index() + 5
    if VARIANT == "dead":
        cluster.stop_processes(*(["fog-1"] if IS_CONTROL else ["fog-1", "fog-2"]))
    else:
        if not IS_CONTROL:
            network.partition_nodes(["fog-1", "fog-2"], cluster.centers)
        rosters.apply_change(cluster, "roster rotate elm", first)
    cluster.clock.sleep_until(first + TOTAL_COUNT + 2)
    rows = totals.list_totals(cluster, first, first + TOTAL_COUNT)
    omitted_count = sum(len(row.get("missing_meters") or []) for row in rows)
    late_count = len(totals.list_delays(rows, cluster.deadline_s))
    return omitted_count > 5, f"{TOTAL_COUNT} totals lack {omitted_count} readings, and {late_count} are late"


run_test(test_retries, interval_s=4, cutoff_s=1.35, deadline_s=3.6)
