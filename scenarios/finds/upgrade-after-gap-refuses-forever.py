#!/usr/bin/env python3
"""The previous release reads a replaced meter, and its last sample follows a missing one. The control misses none."""

from harness import inputs, meters, operations
from harness.script import BINARY, IS_CONTROL, PREVIOUS_BINARY, run_test

MISSING_INDEX = 6


def write_samples(cluster, indexes):
    for index in indexes:
        cluster.clock.sleep_until(index)
        import_wh, export_wh = (5_000_000, 2_000_000) if index < 2 else (0, 3)
        line = f"{cluster.clock.format_start(index)},{import_wh + inputs.TRUE_WH * index},{export_wh},3,0\n"
        if index != MISSING_INDEX or IS_CONTROL:
            meters.write_input(cluster, "elm-1", line)


def test_upgrade(cluster):
    cluster.binary = PREVIOUS_BINARY
    inputs.start_neighborhoods(cluster, ["elm"])
    meters.start_meter(cluster, "elm-1", "--register")
    write_samples(cluster, range(MISSING_INDEX + 2))
    operations.upgrade_servers(cluster, BINARY)
    cluster.stop_processes("elm-1")
    meters.start_meter(cluster, "elm-1", "--register")
    write_samples(cluster, range(MISSING_INDEX + 2, 21))
    cluster.clock.sleep_until(22)
    readings = inputs.list_readings(cluster, "elm", 20, requires_totals=False)[-5:]
    return readings != [inputs.TRUE_WH] * 5, f"the last readings are {readings}"


run_test(test_upgrade, **inputs.TIMING)
