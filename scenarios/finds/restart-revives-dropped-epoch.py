#!/usr/bin/env python3
"""A meter that restarts after a round trip encrypts the other neighborhood's readings under a dropped epoch.

It restarts after its sync with elm, while the fog nodes of oak are stopped. The control omits the restart.
"""

from harness import meters, network, operations, rosters, totals
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test

METER = "elm-1"


def test_restart(cluster: Cluster) -> tuple[int, str]:
    clock = cluster.clock
    cluster.start_deployment({"elm": 12, "oak": 8}, meters.start_line_meters, fog_count=6, substations=["s0", "s3"])
    elm_nodes, oak_nodes = cluster.list_replicas("elm"), cluster.list_replicas("oak")
    network.set_dark_meters(cluster, [METER])
    first = clock.get_open_index() + 5
    end = first + 6
    rosters.apply_change(cluster, rosters.format_move(cluster, [METER], "oak"), first)
    clock.sleep_until(first + 1)
    rosters.apply_change(cluster, rosters.format_move(cluster, [METER], "elm"), end)
    clock.sleep_until(end)
    rosters.apply_change(cluster, "roster rotate elm", end + 5)
    clock.sleep_until(end + 8)
    operations.restart_nodes(cluster, elm_nodes)  # Any new configuration omits the dropped epochs.
    cluster.stop_processes(*oak_nodes)
    network.set_dark_meters(cluster, [])
    clock.sleep_intervals(6)
    if not IS_CONTROL:
        cluster.stop_processes(METER)
        meters.start_meter(cluster, METER)
    clock.sleep_intervals(1)
    cluster.start_nodes(*oak_nodes)
    clock.sleep_intervals(12)
    lost_count = totals.count_unpublished(totals.list_totals(cluster, first, end, "oak"))
    return lost_count, f"oak lacks {lost_count} of 6 totals; dropped: {cluster.list_reasons(METER, 'dropped')}"


run_test(test_restart)
