#!/usr/bin/env python3
"""An idle register is wrong in one or two samples. Over 200 true samples follow, in which the other register rises.

elm: an export of 2 MWh reads 0, then 255. oak: an export of 7 Wh reads 10 kWh, then 20 kWh.
ash: the first row of a file is all zeros, and its first tariff is idle. fir: an export of 0 first reads 65535 twice.
In the control the two wrong values of elm and oak are equal, and two true lines precede those of ash and fir.
"""

from harness import inputs
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test

FAULT_INDEX = -210
TARIFF_HEADER = "read_at,import_t1_wh,import_t2_wh,duration_s,outage_s"


def get_active_wh(index: int) -> int:
    return 5_000_000 + inputs.TRUE_WH * index


def make_export_case(first_index: int, idle_wh: int, wrong_values: tuple[int, int]) -> inputs.Case:
    wrong_wh = {FAULT_INDEX: wrong_values[0], FAULT_INDEX + 1: wrong_values[0 if IS_CONTROL else 1]}
    return inputs.make_register_case(
        range(first_index, 7), lambda index: (get_active_wh(index), wrong_wh.get(index, idle_wh)), is_file=False
    )


def get_tariffs(index: int) -> tuple[int, int]:
    return (0, 0) if index == FAULT_INDEX else (2_000_000, get_active_wh(index))


def test_registers(cluster: Cluster) -> tuple[list[str], str]:
    first_index = FAULT_INDEX - 2 * IS_CONTROL
    cases = {
        "elm": make_export_case(-220, 2_000_000, (0, 255)),
        "oak": make_export_case(-220, 7, (10_007, 20_007)),
        "ash": inputs.make_register_case(range(first_index, 7), get_tariffs, is_file=True, header=TARIFF_HEADER),
        "fir": make_export_case(first_index, 0, (65_535, 65_535)),
    }
    for case in cases.values():
        case.required_indexes = range(1, 6)
    return inputs.check_cases(cluster, cases, 6)


run_test(test_registers, **inputs.TIMING)
