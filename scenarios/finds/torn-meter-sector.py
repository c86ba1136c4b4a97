#!/usr/bin/env python3
"""In the first log copy of a killed meter, the 4 KiB block of the next commit is erased, as by a torn write.

The control erases only the 512 bytes of its sector.
"""

from harness import inputs, meters, totals
from harness.script import IS_CONTROL, run_test

LOG_SIZE, SECTOR_SIZE = 16384, 512


def erase_block(size):
    with open("meters/elm-1/meter.state", "r+b") as file:
        data = file.read()
        offsets = range(len(data) - 2 * LOG_SIZE, len(data) - LOG_SIZE, SECTOR_SIZE)
        file.seek(max(offset for offset in offsets if any(data[offset + 5 : offset + SECTOR_SIZE])) // size * size)
        file.write(b"\xff" * size)


def test_state(cluster):
    cluster.start_servers({"elm": 10}, center_count=1)
    for end in 3, 6:
        meters.start_file_meters(cluster, cluster.meters)
        cluster.clock.sleep_until(end, 1.8)
        cluster.kill_processes(*cluster.meters)
    erase_block(SECTOR_SIZE if IS_CONTROL else 4096)
    meters.start_file_meters(cluster, cluster.meters)
    cluster.clock.sleep_until(10)
    counts = [len(row["included"]) for row in totals.list_totals(cluster, 0, 9)]
    return counts != [10] * 9, f"the totals include {counts} meters; elm-1: {cluster.read_log('elm-1')[-1]}"


run_test(test_state, **inputs.TIMING)
