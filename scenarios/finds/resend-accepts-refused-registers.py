#!/usr/bin/env python3
"""During a fog outage, a register is faulty for 8 or more intervals. After a restart, its source resends 8 samples.

In the control the source resends from before the fault.
"""

from harness import inputs, meters
from harness.inputs import TRUE_WH
from harness.script import IS_CONTROL, run_test

CASES, RESTART_INDEX = ("invalid", "stale"), 13


def get_import_wh(case, index):
    if case == "invalid" and index >= 4:
        return 0xFFFFFFFF
    return 5_000_000 + (0 if 4 <= index < 12 else TRUE_WH * index)


def write_samples(cluster, indexes):
    for case in CASES:
        lines = (f"{cluster.clock.format_start(index)},{get_import_wh(case, index)},7,3,0\n" for index in indexes)
        meters.write_input(cluster, f"{case}-1", "".join(lines))


def start_sources(cluster, indexes):
    for case in CASES:
        meters.start_meter(cluster, f"{case}-1", "--register")
    write_samples(cluster, indexes)


def test_resend(cluster):
    inputs.start_neighborhoods(cluster, CASES)
    start_sources(cluster, range(-20, -10))
    for index in range(-1, RESTART_INDEX):
        cluster.clock.sleep_until(index)
        write_samples(cluster, [index])
        if index == 2:
            cluster.stop_processes(*cluster.fogs)
    cluster.clock.sleep_until(RESTART_INDEX)
    cluster.stop_processes(*(f"{case}-1" for case in CASES))
    start_sources(cluster, range(0 if IS_CONTROL else RESTART_INDEX - 7, RESTART_INDEX + 1))
    cluster.start_nodes(*cluster.fogs)
    cluster.clock.sleep_until(RESTART_INDEX + 5)
    wrong = [
        (case, index, wh)
        for case in CASES
        for index, wh in enumerate(inputs.list_readings(cluster, case, RESTART_INDEX))
        if wh not in (None, TRUE_WH)
    ]
    return wrong, f"{len(wrong)} readings differ from {TRUE_WH} Wh (case, index, Wh): {wrong}"


run_test(test_resend, **inputs.TIMING)
