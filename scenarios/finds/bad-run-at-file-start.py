#!/usr/bin/env python3
"""A meter reads two register files in turn. Four rows near the start of the second have a misplaced decimal point.

In elm its rows 1 to 4 are ten times too high. In oak its rows 2 to 5 are ten times too low. True rows follow.
In the control the second file starts two rows earlier.
"""

from harness import inputs
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test

WRONG_INDEXES = range(6, 10)


def make_cases(factor: float, split_index: int) -> list[inputs.Case]:
    def get_registers(index: int) -> tuple[int, int]:
        return round((5_000_000 + inputs.TRUE_WH * index) * (factor if index in WRONG_INDEXES else 1)), 0

    split_index -= 2 * IS_CONTROL
    parts = range(split_index), range(split_index, inputs.BACKLOG_COUNT + 1)
    cases = [inputs.make_register_case(indexes, get_registers, is_file=True) for indexes in parts]
    cases[-1].required_indexes = (0, 1, 13, 14)
    return cases


def test_files(cluster: Cluster) -> tuple[list[str], str]:
    return inputs.check_backlogs(cluster, {"elm": make_cases(10, 6), "oak": make_cases(0.1, 5)})


run_test(test_files, **inputs.TIMING)
