#!/usr/bin/env python3
"""After a restart, a source resends part of a run of bad register samples that the meter has refused.

outage: it resends its last 8 samples during a fog outage. In the control it resends from before the fault.
backlog: it resends old samples in three other orders. In the control it resends nothing.
"""

from harness import inputs, meters
from harness.inputs import TRUE_WH
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("outage", "backlog")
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


def test_outage(cluster):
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


def list_runs(bad_wh, first_indexes, second_indexes, fault_end=14):
    def get_registers(index):
        return bad_wh if 6 <= index < fault_end else 5_000_000 + TRUE_WH * index, 7

    if IS_CONTROL:
        first_indexes, second_indexes = sorted(set(first_indexes)), sorted(set(second_indexes) - set(first_indexes))
    return [inputs.make_register_case(run, get_registers, is_file=False) for run in (first_indexes, second_indexes)]


def test_backlog(cluster):
    stale_wh, high_wh = 5_000_000 + 2 * TRUE_WH, 5_000_000 + 6 * TRUE_WH + 16384
    runs = {
        "second": list_runs(stale_wh, [0, 1, 2, *range(17), *range(7, 17)], []),
        "high": list_runs(high_wh, range(15), range(7, 17)),
        "backfill": list_runs(stale_wh, range(9), [16, *range(9, 17)], fault_end=11),
    }
    return inputs.check_backlogs(cluster, runs)


run_test(test_outage if VARIANT == "outage" else test_backlog, **inputs.TIMING)
