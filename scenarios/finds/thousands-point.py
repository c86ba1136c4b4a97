#!/usr/bin/env python3
"""A file of whole Wh has three digits after a point. The control has no such value.

In point, that is a thousands separator. In estimate it is a true fraction: 250 Wh divided among three intervals.
"""

from harness import inputs
from harness.inputs import TRUE_WH, Case
from harness.script import IS_CONTROL, run_test


def test_files(cluster):
    point = [(index, 400 - index) for index in range(-12, 0)]
    point += [(index, "1412" if IS_CONTROL else "1.412") for index in range(5)]
    fraction = "83.33" if IS_CONTROL else "83.333"
    estimate = [(index, fraction if -50 <= index < -47 else TRUE_WH) for index in range(-86, 10)]
    cases = {
        "point": Case("interval_start,wh", point, get_true_wh=lambda index: 1412),
        "estimate": Case("interval_start,wh", estimate, required_indexes=range(10)),
    }
    return inputs.check_cases(cluster, cases, 10)


run_test(test_files, **inputs.TIMING)
