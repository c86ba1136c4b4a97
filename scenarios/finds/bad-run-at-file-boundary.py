#!/usr/bin/env python3
"""A meter reads two register files in turn. Four rows at their boundary have a misplaced decimal point.

shared: the files share one row, as daily files from 00:00 to 24:00 do, and the rows after it are ten times too low.
In the control the second file omits the shared row.
across: the last row of the first file and three rows of the second are ten times too high. In the control all four
are in the second file.
"""

from harness import inputs
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test

WRONG_INDEXES = range(6, 10)


def make_cases(factor: float, first_end: int, second_start: int) -> list[inputs.Case]:
    def get_registers(index: int) -> tuple[int, int]:
        return round((5_000_000 + inputs.TRUE_WH * index) * (factor if index in WRONG_INDEXES else 1)), 0

    parts = range(first_end), range(second_start, inputs.BACKLOG_COUNT + 1)
    cases = [inputs.make_register_case(indexes, get_registers, is_file=True) for indexes in parts]
    cases[-1].required_indexes = (0, 1, 13, 14)
    return cases


def test_files(cluster: Cluster) -> tuple[list[str], str]:
    runs = {"shared": make_cases(0.1, 6, 5 + IS_CONTROL), "across": make_cases(10, 7 - IS_CONTROL, 7 - IS_CONTROL)}
    return inputs.check_backlogs(cluster, runs)


run_test(test_files, **inputs.TIMING)
