#!/usr/bin/env python3
"""A register file falls back to a sample from four rows earlier, and repeats it: until its end, or for 100 rows.

In the control the run has 90 rows, and true rows follow it.
"""

from harness import inputs
from harness.inputs import TRUE_WH, Case
from harness.script import IS_CONTROL, run_test


def make_case(stale_indexes, end):
    rows = [
        (index, 5_000_000 + TRUE_WH * (stale_indexes[0] - 4 if index in stale_indexes else index))
        for index in range(-130, end)
    ]
    return Case("read_at,import_wh", rows, "--register")


def test_files(cluster):
    cases = {"end": make_case(range(-3, 5), 5), "long": make_case(range(-95, 5), 20)}
    return inputs.check_cases(cluster, {"control": make_case(range(-85, 5), 20)} if IS_CONTROL else cases, 4)


run_test(test_files, **inputs.TIMING)
