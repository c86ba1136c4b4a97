#!/usr/bin/env python3
"""Meter 1 of each neighborhood reads register lines. The cases are in generate_sample. CONTROL=1 omits each trigger."""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "../shared/bugs/files/lib")
from cluster import IS_CONTROL, run_test

INTERVAL_COUNT = 14
CASES = os.environ.get("CASES", "replaced,invalid,early").split(",")


def generate_sample(case, index):
    """Returns (index of read_at, import_wh, export_wh) for the sample at boundary index, or None."""
    if case == "replaced":  # The physical meter is replaced at 3, and the trigger is one missing sample at 7.
        if index == 7 and not IS_CONTROL:
            return None
        return (index, 5_000_000 + 512 * index, 700_000 + 100 * index) if index < 3 else (index, 412 * index, 0)
    if case == "invalid":  # Export begins after 4, and the trigger is an export register of 0xFFFFFFFF from 4 to 8.
        is_invalid = 4 <= index <= 8 and not IS_CONTROL
        return index, 5_000_000 + 412 * index, 0xFFFFFFFF if is_invalid else 700_000 + 900 * max(0, index - 4)
    return index + (not IS_CONTROL), 5_000_000 + 100 * index * index, 0  # The trigger is read_at of the next close.


def get_expected_wh(case, index):
    return {"replaced": 412, "invalid": 412 - 900 * (index >= 4), "early": 100 * (2 * index + 1)}[case]


def test_registers(cluster):
    cluster.set_up(dict.fromkeys(CASES, 10), lead_s=15)
    first = cluster.first_interval
    for name in cluster.meters:
        if name.endswith("-1"):
            cluster.start_meter(name, "--register")
        else:
            cluster.start_file_meter(name, {first + index: 0 for index in range(INTERVAL_COUNT)})
    for index in range(INTERVAL_COUNT + 1):
        cluster.wait_for_close(first + index - 1)
        for case in CASES:
            if sample := generate_sample(case, index):
                cluster.write_line(f"{case}-1", f"{cluster.format_start(first + sample[0])},{sample[1]},{sample[2]},3,0")
    cluster.wait_for_close(first + INTERVAL_COUNT)
    failures = []
    for case in CASES:
        rows = cluster.read_totals(case, first, first + INTERVAL_COUNT).values()
        readings = [row["total_wh"] if f"{case}-1" in row["included"] else None for row in rows]
        print(case, readings, {event["reason"].split(": ", 1)[1] for event in cluster.read_events(f"{case}-1", "refused")})
        if wrong := [(wh, get_expected_wh(case, index)) for index, wh in enumerate(readings)
                     if wh not in (None, get_expected_wh(case, index))]:
            failures.append(f"{case}: {len(wrong)} wrong totals, such as (total_wh, expected) {wrong[0]}")
        if case == "replaced" and None in readings[8:]:
            failures.append(f"{case}: {readings[8:].count(None)} of {len(readings[8:])} valid readings are refused")
    return failures, "; ".join(failures) or "every total is as expected"


run_test(test_registers)
