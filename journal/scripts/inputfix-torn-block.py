#!/usr/bin/env python3
"""Meters of OLD (default: FOGSUM) are killed, and restart with FOGSUM. In the first log copy of elm-1, the 4 KiB block
of the next commit is erased, as by a torn write. CONTROL=1 erases only the 512 bytes of that commit's sector."""
import os
import signal
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "../shared/bugs/files/lib")
import cluster as library

LOG_SIZE, SECTOR_SIZE = 16384, 512


def test_state(cluster):
    cluster.set_up({"elm": 10}, lead_s=10)
    first, current = cluster.first_interval, library.FOGSUM
    for phase, library.FOGSUM in enumerate((os.environ.get("OLD", current), current, current)):
        for name in cluster.meters:
            cluster.start_file_meter(name, {first + index: 412 for index in range(9)})
        cluster.wait_for_close(first + 3 * phase + 2, 1.8)
        if phase == 2:
            break
        for name in cluster.meters:
            cluster.stop_process(name, signal.SIGKILL)
        if phase == 1:
            with open("meters/elm-1/meter.state", "r+b") as file:
                data, size = file.read(), SECTOR_SIZE if library.IS_CONTROL else 4096
                offsets = range(len(data) - 2 * LOG_SIZE, len(data) - LOG_SIZE, SECTOR_SIZE)
                file.seek(max(offset for offset in offsets if any(data[offset + 5:offset + SECTOR_SIZE])) // size * size)
                file.write(b"\xff" * size)
    cluster.wait_for_close(first + 9)
    totals = [row["total_wh"] for row in cluster.read_totals("elm", first, first + 9).values()]
    return totals != [4120] * 9, f"totals {totals}; elm-1: {cluster.read_log('elm-1')[-1]}"


library.run_test(test_state)
