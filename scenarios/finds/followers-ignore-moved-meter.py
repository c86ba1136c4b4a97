#!/usr/bin/env python3
"""A meter that was dark during its move and one rotation never arrives if its source's primary was replaced.

Two of its three fog nodes still serve the source. The control replaces a follower instead of the primary.
"""

from harness import network, rosters, totals
from harness.cluster import Cluster
from harness.processes import get_node_address
from harness.script import IS_CONTROL, run_test

METER = "elm-1"


def test_replaced_primary(cluster: Cluster) -> tuple[bool, str]:
    clock = cluster.clock
    cluster.start_deployment({"elm": 12, "oak": 8})  # With 9 meters, the totals of oak need METER.
    network.set_dark_meters(cluster, [METER])
    first = clock.get_open_index() + 5
    rosters.apply_change(cluster, rosters.format_move(cluster, [METER], "oak"), first)
    clock.sleep_until(first + 1)
    rosters.apply_change(cluster, "roster rotate elm", first + 5)
    clock.sleep_until(first + 8)
    replaced = cluster.list_replicas("elm")[1 if IS_CONTROL else 0]
    cluster.run_command(f"node replace {replaced} {get_node_address('fog-3')}")
    cluster.start_nodes("fog-3")
    cluster.run_command(f"node drain {replaced}")
    cluster.stop_processes(replaced)
    clock.sleep_intervals(3)
    network.set_dark_meters(cluster, [])
    has_arrived = totals.wait_for_publication(cluster, "oak", first, total_count=10, timeout_s=60)
    lost_count = totals.count_unpublished(totals.list_totals(cluster, first, first + 10, "oak"))
    reasons = cluster.list_reasons(METER, "unreachable")
    return not has_arrived, f"oak lacks {lost_count} of 10 totals; elm has {cluster.list_replicas('elm')}; {reasons}"


run_test(test_replaced_primary)
