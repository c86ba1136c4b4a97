#!/usr/bin/env python3
"""A neighborhood moves from fog-0, 1 and 2 to fog-3, 4 and 2 just after fog-2 has lost the center.

Every fog node reaches every other, and every meter. The control has no partition.
"""

from harness import meters, network, totals
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("nat", "no-nat")


def test_move(cluster):
    cluster.start_servers({"elm": 20, "oak": 6}, fog_count=5, substations=["s0", "s3"], has_nat=VARIANT == "nat")
    meters.start_line_meters(cluster, cluster.meters)
    cluster.run_command("mesh set s0 --nodes fog-0,fog-1,fog-2")
    cluster.run_command("mesh set s3 --nodes fog-3,fog-4,fog-2")
    cluster.clock.sleep_until(2.7)
    totals.require_published(cluster, 1)
    cluster.clock.sleep_until(3.6)
    if not IS_CONTROL:
        network.partition_nodes(["fog-2"], cluster.centers)
    cluster.run_command("neighborhood update elm --substation s3 --yes")
    cluster.clock.sleep_until(7.9)
    late = totals.list_delays(totals.list_totals(cluster, 0, 7), cluster.deadline_s)
    return late, f"late totals (index, seconds after the close): {late}"


run_test(test_move, interval_s=8, cutoff_s=2.25, deadline_s=6)
