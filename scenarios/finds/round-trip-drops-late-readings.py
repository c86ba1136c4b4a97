#!/usr/bin/env python3
"""A meter that was stopped during a round trip syncs first, and then drops the readings that its source delivers.

The variant is the number of rotations after the return. In the control the readings precede the sync.
"""

from harness import meters, operations, rosters, totals
from harness.script import IS_CONTROL, get_variant, run_test

METER, ROTATION_COUNT = "elm-1", int(get_variant("0", "1", "2"))


def write_readings(cluster, indexes):
    clock = cluster.clock
    lines = (
        f"{clock.format_start(index)},{meters.compute_reading(METER, index)},{clock.interval_s},0\n"
        for index in indexes
    )
    meters.write_input(cluster, METER, "".join(lines))


def test_round_trip(cluster):
    clock = cluster.clock
    cluster.start_deployment({"elm": 12, "oak": 10})
    cluster.stop_processes(METER, "oak-10")  # The totals of oak then need METER.
    first = clock.get_open_index() + 5
    end = first + 6
    rosters.apply_change(cluster, rosters.format_move(cluster, [METER], "oak"), first)
    clock.sleep_until(first + 1)
    rosters.apply_change(cluster, rosters.format_move(cluster, [METER], "elm"), end)
    clock.sleep_until(end)
    for count in range(1, ROTATION_COUNT + 1):
        rosters.apply_change(cluster, "roster rotate elm", end + 5 * count)
        clock.sleep_until(end + 5 * count)
    clock.sleep_intervals(2.5)
    operations.restart_nodes(cluster, cluster.fogs)  # Any new configuration omits the dropped epochs.
    meters.start_meter(cluster, METER)
    latest = clock.get_open_index() - 1
    if not IS_CONTROL:
        write_readings(cluster, [latest])  # It starts a sync.
        clock.sleep_intervals(3)
    write_readings(cluster, range(first - 5, latest))
    clock.sleep_intervals(10)
    lost_count = totals.count_unpublished(totals.list_totals(cluster, first, end, "oak"))
    return lost_count, f"oak lacks {lost_count} of 6 totals; dropped: {cluster.list_reasons(METER, 'dropped')}"


run_test(test_round_trip)
