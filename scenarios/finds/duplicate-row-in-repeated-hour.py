#!/usr/bin/env python3
"""A file in local time ends in the first pass of the repeated hour, and has its last row twice, unlike the control.

Summer time ended 30 minutes ago in the script's own zone, so the totals are those of the second pass.
"""

import os
import struct
from pathlib import Path

from harness import inputs
from harness.inputs import Case
from harness.script import IS_CONTROL, run_test


def write_zone(name, transition_unix_s):
    header = b"TZif" + bytes(16) + struct.pack(">6l", 0, 0, 0, 2, 2, 8)
    transitions = struct.pack(">2l2B", 0, transition_unix_s, 1, 0)
    Path(name).write_bytes(header + transitions + struct.pack(">lBBlBB", 0, 0, 0, 3600, 1, 4) + b"STD\0DST\0")


def test_duplicate(cluster):
    inputs.start_neighborhoods(cluster, ["elm"])
    # The gaps around the last row's first pass are then 601 and 1200. With a common factor, another check refuses it.
    write_zone("Autumn", cluster.clock.get_start(-599) + 1)
    cluster.environment["ZONEINFO"] = os.getcwd()
    starts = map(cluster.clock.format_start, [*range(-700, 3), *([] if IS_CONTROL else [2])])
    rows = [(start.replace("T", " ").rstrip("Z"), 900) for start in starts]
    inputs.start_case(cluster, "elm-1", Case("interval_start,wh", rows, "--time-zone Autumn"))
    cluster.clock.sleep_until(9)
    readings = inputs.list_readings(cluster, "elm", 4)
    return readings != [None] * 4, f"the readings one hour after the file's end are {readings}"


run_test(test_duplicate, **inputs.TIMING)
