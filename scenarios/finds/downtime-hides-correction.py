#!/usr/bin/env python3
"""A dark meter sees the correction of its fast clock, and a later downtime cancels that evidence.

The clocks of all servers are always right. In the control the meter restarts at once, without the downtime.
"""

import time

from harness import inputs, meters, network, totals
from harness.cluster import Cluster
from harness.processclock import set_clock_offset
from harness.script import IS_CONTROL, run_test

METER, LEAD_COUNT, READING_COUNT = "elm-1", 15, 3


def write_readings(cluster: Cluster, count: int, lead_count: int) -> None:
    """Supplies the next count readings, each with the time of lead_count intervals later."""
    clock, first = cluster.clock, cluster.clock.get_open_index()
    for index in range(first, first + count):
        clock.sleep_until(index + 1)
        wh = meters.compute_reading(METER, index)
        meters.write_input(cluster, METER, f"{clock.format_start(index + lead_count)},{wh},{clock.interval_s},0\n")


def test_downtime(cluster: Cluster) -> tuple[bool, str]:
    clock = cluster.clock
    inputs.start_neighborhoods(cluster, ["elm"], size=5)
    cluster.checked_meters.add(METER)
    meters.start_meter(cluster, METER)
    clock.sleep_until(0)
    write_readings(cluster, 3, 0)
    totals.require_published(cluster, clock.get_open_index() - 1)
    network.set_dark_meters(cluster, [METER])
    clock.sleep_intervals(1)
    set_clock_offset(cluster.processes[METER], LEAD_COUNT * clock.interval_s)
    clock.sleep_intervals(1)
    write_readings(cluster, READING_COUNT, LEAD_COUNT)
    time.sleep(0.5)
    set_clock_offset(cluster.processes[METER], 0)
    write_readings(cluster, 3, 0)  # The meter has now seen and stored the correction.
    time.sleep(0.5)
    cluster.stop_processes(METER)
    clock.sleep_intervals(0 if IS_CONTROL else LEAD_COUNT)
    meters.start_meter(cluster, METER)
    network.set_dark_meters(cluster, [])
    write_readings(cluster, 8 + (LEAD_COUNT if IS_CONTROL else 0), 0)
    print(*cluster.read_log(METER), sep="\n")
    return False, f"{METER} dropped {len(cluster.list_events(METER, 'dropped'))} readings"  # run_test checks every sum.


run_test(test_downtime)
