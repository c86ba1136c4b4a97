#!/usr/bin/env python3
"""A start forgets the dropped readings only in memory, so a second start restores them.

The clock of elm-1 is ahead twice by one offset, and is right from a restart on. The meter restarts again after about
that offset. The clocks of all servers are always right. In the control the second restart comes 16 s later.
"""

import time

from harness import inputs, meters, network, totals
from harness.cluster import Cluster
from harness.processclock import set_clock_offset
from harness.processes import SetupError
from harness.script import IS_CONTROL, run_test
from harness.timing import wait_until

METER, LAG_COUNT, READING_COUNT = "elm-1", -15, 3


def write_readings(cluster: Cluster, count: int, lag_count: int) -> None:
    """Supplies the next count readings, each with the time of lag_count intervals earlier."""
    clock, first = cluster.clock, cluster.clock.get_open_index()
    for index in range(first, first + count):
        clock.sleep_until(index + 1)
        wh = meters.compute_reading(METER, index)
        meters.write_input(cluster, METER, f"{clock.format_start(index - lag_count)},{wh},{clock.interval_s},0\n")


def set_clock_lag(cluster: Cluster, lag_count: int) -> None:
    time.sleep(0.5)
    set_clock_offset(cluster.processes[METER], -lag_count * cluster.clock.interval_s)


def test_restart(cluster: Cluster) -> tuple[bool, str]:
    clock = cluster.clock
    inputs.start_neighborhoods(cluster, ["elm"], size=5)
    cluster.checked_meters.add(METER)
    meters.start_meter(cluster, METER)
    clock.sleep_until(0)
    write_readings(cluster, 3, 0)
    totals.require_published(cluster, clock.get_open_index() - 1)
    network.set_dark_meters(cluster, [METER])
    clock.sleep_intervals(1)
    set_clock_lag(cluster, LAG_COUNT)
    clock.sleep_intervals(1)
    write_readings(cluster, READING_COUNT, LAG_COUNT)
    set_clock_lag(cluster, 0)
    network.set_dark_meters(cluster, [])
    if not wait_until(lambda: len(cluster.list_events(METER, "dropped")) == READING_COUNT, 20):
        raise SetupError(f"{METER} has not dropped {READING_COUNT} readings: {cluster.read_log(METER)[-8:]}")
    write_readings(cluster, 3, 0)
    totals.print_totals(cluster)
    if cluster.wrong_totals:
        raise SetupError("a total is wrong before the second step")
    set_clock_lag(cluster, LAG_COUNT)
    write_readings(cluster, 2, 0)
    for reading_count in -LAG_COUNT + (10 if IS_CONTROL else 2), 4:
        time.sleep(0.8)
        cluster.stop_processes(METER)
        meters.start_meter(cluster, METER)
        write_readings(cluster, reading_count, 0)
    print(*cluster.read_log(METER), sep="\n")
    return False, f"{METER} had dropped {READING_COUNT} readings"  # run_test checks every sum.


run_test(test_restart)
