#!/usr/bin/env python3
"""A dark meter boots with a clock that is an hour ahead, is corrected 2 s later, and drops its true readings.

Every reading is taken under a right clock, and all other clocks are always right.
restarted: the meter has restarted once during the outage, before the readings.
acked: it has had final acks since its start.
In the control the clock is right at the boot.
"""

import time

from harness import inputs, meters, network, totals
from harness.cluster import Cluster
from harness.processclock import set_clock_offset
from harness.script import IS_CONTROL, get_variant, run_test

METER = "elm-1"


def write_readings(cluster: Cluster, count: int) -> list[int]:
    clock, first = cluster.clock, cluster.clock.get_open_index()
    for index in range(first, first + count):
        clock.sleep_until(index + 1)
        wh = meters.compute_reading(METER, index)
        meters.write_input(cluster, METER, f"{clock.format_start(index)},{wh},{clock.interval_s},0\n")
    time.sleep(0.3)
    return list(range(first, first + count))


def test_fast_boot(cluster: Cluster) -> tuple[list[int], str]:
    clock, variant = cluster.clock, get_variant("restarted", "acked")
    inputs.start_neighborhoods(cluster, ["elm"], size=5)
    cluster.checked_meters.add(METER)
    meters.start_meter(cluster, METER)
    clock.sleep_until(0)
    totals.require_published(cluster, write_readings(cluster, 3)[-1])
    network.set_dark_meters(cluster, [METER])
    if variant == "restarted":
        cluster.stop_processes(METER)
        meters.start_meter(cluster, METER)
    indexes = write_readings(cluster, 8)
    cluster.stop_processes(METER)
    meters.start_meter(cluster, METER)
    set_clock_offset(cluster.processes[METER], 0 if IS_CONTROL else 3600)
    time.sleep(2)
    set_clock_offset(cluster.processes[METER], 0)
    write_readings(cluster, 2)
    network.set_dark_meters(cluster, [])
    totals.require_published(cluster, write_readings(cluster, 10)[-1])
    rows = totals.list_totals(cluster, indexes[0], indexes[-1] + 1)
    lost = [row["index"] for row in rows if not totals.is_published(row)]
    return lost, f"of {indexes}, {lost} are not published; dropped: {cluster.list_reasons(METER, 'dropped')}"


run_test(test_fast_boot)
