#!/usr/bin/env python3
"""A readings file splits an interval into rows that add up to its reading. The control has one row per interval."""

from harness import inputs
from harness.inputs import TRUE_WH, Case
from harness.script import IS_CONTROL, run_test


def make_case(first, split_indexes, parts):
    rows = []
    for index in range(first, 4):
        values = parts if index in split_indexes and not IS_CONTROL else [TRUE_WH]
        rows += [(index + offset / 3, wh) for offset, wh in enumerate(values)]
    return Case("interval_start,wh", rows)


def test_files(cluster):
    cases = {"split": make_case(0, [1], [150, 262]), "thirds": make_case(-768, range(4), [137, 137, 138])}
    return inputs.check_cases(cluster, cases, 4)


run_test(test_files, **inputs.TIMING)
