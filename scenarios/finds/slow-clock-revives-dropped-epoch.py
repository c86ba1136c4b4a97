#!/usr/bin/env python3
"""A meter whose clock is behind at its sync after a round trip encrypts its backlog under a dropped epoch.

Every reading is taken under a right clock. The control leaves the clock right.
"""

from harness import meters, network, rosters, totals
from harness.cluster import Cluster
from harness.processclock import set_clock_offset
from harness.script import IS_CONTROL, run_test

METER = "elm-1"


def test_slow_clock(cluster: Cluster) -> tuple[int, str]:
    clock = cluster.clock
    cluster.start_deployment({"elm": 12, "oak": 8}, meters.start_line_meters)
    network.set_dark_meters(cluster, [METER])
    first = clock.get_open_index() + 5
    end = first + 6
    rosters.apply_change(cluster, rosters.format_move(cluster, [METER], "oak"), first)
    clock.sleep_until(first + 1)
    rosters.apply_change(cluster, rosters.format_move(cluster, [METER], "elm"), end)
    for index in end, end + 8:  # The second rotation gives the fog a configuration without the dropped epochs.
        clock.sleep_until(index)
        rosters.apply_change(cluster, "roster rotate elm", index + 5)
    clock.sleep_until(end + 10.5)
    if not IS_CONTROL:
        set_clock_offset(cluster.processes[METER], -3600)
    network.set_dark_meters(cluster, [])
    clock.sleep_intervals(4)
    set_clock_offset(cluster.processes[METER], 0)
    clock.sleep_intervals(12)
    lost_count = totals.count_unpublished(totals.list_totals(cluster, first, end, "oak"))
    print(*cluster.read_log(METER), sep="\n")
    return lost_count, f"oak lacks {lost_count} of 6 totals; dropped: {cluster.list_reasons(METER, 'dropped')}"


run_test(test_slow_clock)
