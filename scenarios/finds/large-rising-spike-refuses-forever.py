#!/usr/bin/env python3
"""An idle export register is wrong in two samples, the second slightly higher. Over 200 true samples follow.

In elm the two lines repeat the import register. In oak they are 20 and 20.1 kWh too high.
In the control the two wrong values are equal.
"""

from collections.abc import Callable

from harness import inputs
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test

SPIKE_INDEXES = (-210, -209)


def get_import_wh(index: int) -> int:
    return 5_000_000 + inputs.TRUE_WH * index


def make_case(idle_wh: int, get_spike_wh: Callable[[int], int]) -> inputs.Case:
    def get_registers(index: int) -> tuple[int, int]:
        spike_wh = get_spike_wh(SPIKE_INDEXES[0] if IS_CONTROL else index)
        return get_import_wh(index), spike_wh if index in SPIKE_INDEXES else idle_wh

    case = inputs.make_register_case(range(-220, 7), get_registers, is_file=False)
    case.required_indexes = range(1, 6)
    return case


def test_lines(cluster: Cluster) -> tuple[list[str], str]:
    cases = {
        "elm": make_case(0, get_import_wh),
        "oak": make_case(7, lambda index: 20_007 + 100 * (index - SPIKE_INDEXES[0])),
    }
    return inputs.check_cases(cluster, cases, 6)


run_test(test_lines, **inputs.TIMING)
