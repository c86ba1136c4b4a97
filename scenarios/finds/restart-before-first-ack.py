#!/usr/bin/env python3
"""After a round trip, a meter that restarts before its first ack encrypts a backlog under a dropped epoch.

No server fails. The meter syncs, restarts, and then gets the backlog from its source. The control omits the restart.
"""

from harness import meters, rosters, totals
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test

METER = "oak-1"


def test_restart(cluster: Cluster) -> tuple[int, str]:
    clock = cluster.clock
    cluster.start_deployment({"elm": 12, "oak": 9})
    rosters.apply_change(cluster, rosters.format_move(cluster, [METER], "elm"))
    clock.sleep_intervals(9)
    cluster.stop_processes(METER)
    first = clock.get_open_index() + 5
    end = first + 6
    rosters.apply_change(cluster, rosters.format_move(cluster, [METER], "oak"), first)
    clock.sleep_until(first + 1)
    rosters.apply_change(cluster, rosters.format_move(cluster, [METER], "elm"), end)
    for index in end, end + 8:  # The second rotation gives the fog a configuration without the dropped epochs.
        clock.sleep_until(index)
        rosters.apply_change(cluster, "roster rotate elm", index + 5)
    meters.start_meter(cluster, METER)
    clock.sleep_until(end + 15)
    if not IS_CONTROL:
        cluster.stop_processes(METER)
        meters.start_meter(cluster, METER)
    clock.sleep_intervals(2)
    for index in range(first, clock.get_open_index()):
        line = f"{clock.format_start(index)},{meters.compute_reading(METER, index)},{clock.interval_s},0\n"
        meters.write_input(cluster, METER, line)
    clock.sleep_intervals(2)
    rosters.apply_change(cluster, "roster rotate elm")  # Another sync does not save the readings.
    clock.sleep_intervals(8)
    lost_count = totals.count_unpublished(totals.list_totals(cluster, first, end, "oak"))
    return lost_count, f"oak lacks {lost_count} of 6 totals; dropped: {cluster.list_reasons(METER, 'dropped')}"


run_test(test_restart)
