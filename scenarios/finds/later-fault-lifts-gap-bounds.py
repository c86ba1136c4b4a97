#!/usr/bin/env python3
"""Late lines fill the latest gap with an export of 0, after one failed read behind the gap.

The control lacks that failed read.
"""

from harness import inputs
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test

GAP_INDEXES = range(3, 9)
EXPORT_WH = 900


def get_registers(index: int) -> tuple[int, int]:
    is_failed = index in GAP_INDEXES or (index == 12 and not IS_CONTROL)
    return 5_000_000 + inputs.TRUE_WH * index, 0 if is_failed else 2_000_000 + EXPORT_WH * index


def test_lines(cluster: Cluster) -> tuple[list[str], str]:
    indexes = sorted(range(17), key=lambda index: index in GAP_INDEXES)
    case = inputs.make_register_case(indexes, get_registers, is_file=False)
    case.get_true_wh, case.required_indexes = lambda index: inputs.TRUE_WH - EXPORT_WH, (0, 1, 15)
    return inputs.check_backlogs(cluster, {"elm": [case]})


run_test(test_lines, **inputs.TIMING)
