#!/usr/bin/env python3
"""One follower that catches up over 64 kbit/s delays the totals of a healthy neighborhood with two fast replicas.

In the control the follower stays down. In the variant mesh, `mesh set` follows during its catch-up.
"""

from harness import meters, network, totals
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("return", "mesh")
RETURN_INDEX = 25


def test_catch_up(cluster):
    cluster.start_servers({"elm": 45, "ash": 12}, substations=["s0", "s0"], init_flags="--scheme paillier", lead_s=20)
    meters.start_line_meters(cluster, cluster.meters)
    follower = cluster.list_replicas("elm")[2]
    cluster.clock.sleep_until(1.9)
    network.set_dark_meters(cluster, cluster.members["elm"][:6])  # Below its floor, elm builds a backlog of 0.8 MB.
    cluster.kill_processes(follower)
    cluster.clock.sleep_until(RETURN_INDEX + 0.9)
    network.set_dark_meters(cluster, cluster.members["elm"])  # At this timing, its new reports would fill the link.
    network.limit_backhaul([follower], 64)
    if not IS_CONTROL:
        cluster.start_nodes(follower)
    if VARIANT == "mesh":
        cluster.clock.sleep_until(RETURN_INDEX + 2.9)
        cluster.run_command("mesh set s0 --cutoff 5.1s")
    cluster.clock.sleep_until(RETURN_INDEX + 22)
    rows = totals.list_totals(cluster, RETURN_INDEX - 1, RETURN_INDEX + 20, "ash")
    late = totals.list_delays(rows, cluster.cutoff_s + 3)
    return late, f"delayed totals of ash (index, seconds after the close): {late}"


run_test(test_catch_up, interval_s=6, cutoff_s=5, deadline_s=6)
