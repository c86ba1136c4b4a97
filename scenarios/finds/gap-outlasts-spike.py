#!/usr/bin/env python3
"""A logger is down for 110 intervals. After its restart, one of two registers is too low for 8 samples.

In elm (lines) and oak (a file that ends within the fault), an export of 9 kWh reads 0.
In ash (lines), the import is stuck at a value from 5 intervals before the gap.
In the control the logger is down for 50 intervals.
"""

from harness import inputs
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test

GAP_INDEX = -50 if IS_CONTROL else -110
FAILED_INDEXES = range(8)
EXPORT_RISE_WH = 900


def get_true_registers(index: int) -> list[int]:
    return [5_000_000 + inputs.TRUE_WH * index, 9_000 + EXPORT_RISE_WH * (index - GAP_INDEX)]


def make_case(channel: int, failed_wh: int, end: int, is_file: bool) -> inputs.Case:
    def get_registers(index: int) -> list[int]:
        registers = get_true_registers(index)
        if index in FAILED_INDEXES:
            registers[channel] = failed_wh
        return registers

    case = inputs.make_register_case([*range(GAP_INDEX - 8, GAP_INDEX + 1), *range(end)], get_registers, is_file)
    case.get_true_wh = lambda _: inputs.TRUE_WH - EXPORT_RISE_WH
    case.required_indexes = range(10, end - 1)
    return case


def test_registers(cluster: Cluster) -> tuple[list[str], str]:
    cases = {
        "elm": make_case(1, 0, 13, is_file=False),
        "oak": make_case(1, 0, 8, is_file=True),
        "ash": make_case(0, get_true_registers(GAP_INDEX - 5)[0], 13, is_file=False),
    }
    return inputs.check_cases(cluster, cases, 12)


run_test(test_registers, **inputs.TIMING)
