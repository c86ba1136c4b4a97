#!/usr/bin/env python3
"""The freezes of a backlog fill a backhaul of 64 kbit/s between the fog and the center, so totals stop.

In the control the backhaul has no limit.
"""

from harness import meters, network, totals
from harness.processes import get_node_address, get_node_number
from harness.script import IS_CONTROL, run_test

RETURN_INDEX = 34


def limit_center_links(cluster):
    qdisc, centers = "tbf rate 64kbit burst 3100 limit 15000", ", ".join(map(get_node_address, cluster.centers))
    network.shape_traffic(
        (qdisc, [f"ct direction {direction} ct mark {get_node_number(fog)} ct original ip daddr {{ {centers} }}"])
        for fog in cluster.fogs
        for direction in ("original", "reply")
    )


def test_backlog(cluster):
    sizes = dict.fromkeys(("elm", "ash", "oak", "yew"), 5)
    cluster.start_servers(sizes, substations=["s0"] * len(sizes), init_flags="--scheme paillier", lead_s=20)
    meters.start_line_meters(cluster, cluster.meters)
    cluster.clock.sleep_until(1.9)
    network.set_dark_meters(cluster, [cluster.members[name][0] for name in sizes])
    if not IS_CONTROL:
        limit_center_links(cluster)
    cluster.clock.sleep_until(RETURN_INDEX + 0.9)
    network.set_dark_meters(cluster, [])
    counts = []
    for elapsed in range(5, 30, 5):
        cluster.clock.sleep_until(RETURN_INDEX + elapsed + 0.9)
        counts.append(totals.count_unpublished(totals.list_totals(cluster, 0, RETURN_INDEX + elapsed)))
    late = totals.list_delays(totals.list_totals(cluster, RETURN_INDEX + 1, RETURN_INDEX + 25), cluster.deadline_s)
    return counts[-1] or late, f"unpublished totals every 30 s: {counts}; {len(late)} new totals are late: {late[:8]}"


# From a cutoff of 5 s on, the timeouts between nodes equal those of the default timing.
run_test(test_backlog, interval_s=6, cutoff_s=5, deadline_s=6)
