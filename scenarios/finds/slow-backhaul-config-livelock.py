#!/usr/bin/env python3
"""On a backhaul of 256 kbit/s, a fog node never finishes fetching its configurations, so totals stop.

change: one meter is retired in each of 6 neighborhoods. restart: the primary restarts. The control does neither.
"""

from harness import meters, network, rosters, totals
from harness.processes import SetupError
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("change", "restart")


def test_backhaul(cluster):
    sizes = {"elm": 12} | {f"idle{letter}": 500 for letter in "abcde"}
    cluster.start_servers(sizes, center_count=6, substations=["s0"] * len(sizes), lead_s=20)
    meters.start_line_meters(cluster, cluster.members["elm"])
    primary = cluster.list_replicas("elm")[0]
    cluster.clock.sleep_until(1.4)
    if not totals.wait_for_publication(cluster, "elm", 0, timeout_s=4):
        raise SetupError("the first total is not published")
    network.limit_backhaul(cluster.fogs, 256)
    if VARIANT == "change" and not IS_CONTROL:
        rosters.apply_change(cluster, rosters.format_change(cluster, *(f"retire,{name}-1" for name in sizes)), 40)
    elif not IS_CONTROL:
        cluster.kill_processes(primary)
        cluster.start_nodes(primary)
    cluster.clock.sleep_until(11)
    late = totals.list_delays(totals.list_totals(cluster, 0, 10, "elm"), cluster.deadline_s)
    return late, f"late totals of elm (index, seconds after the close): {late}"


# From a cutoff of 5 s on, the timeouts between nodes equal those of the default timing.
run_test(test_backhaul, interval_s=14, cutoff_s=5, deadline_s=13)
