#!/usr/bin/env python3
"""A file's register is 20 kWh too high from the last row before a gap. The control has no gap."""

from harness import inputs
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test

TRUE_WH = 1100


def get_registers(index: int) -> tuple[int, int]:
    return 5_000_000 + TRUE_WH * index + (20_000 if index >= 4 else 0), 0


def test_file(cluster: Cluster) -> tuple[list[str], str]:
    indexes = [index for index in range(13) if IS_CONTROL or index not in range(5, 10)]
    case = inputs.make_register_case(indexes, get_registers, is_file=True)
    case.get_true_wh, case.required_indexes = lambda index: TRUE_WH, (1, 2, 10, 11)
    return inputs.check_cases(cluster, {"elm": case}, 12)


run_test(test_file, **inputs.TIMING)
