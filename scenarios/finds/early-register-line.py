#!/usr/bin/env python3
"""Each register line has the time of the next close. In the control it has the true time."""

from harness import inputs
from harness.inputs import Case
from harness.script import IS_CONTROL, run_test


def test_lines(cluster):
    offset = 0 if IS_CONTROL else 1
    rows = [(index + offset, f"{5_000_000 + 100 * index**2},0,3,0") for index in range(15)]
    case = Case(None, rows, "--register", line_delay=-offset, get_true_wh=lambda index: 100 * (2 * index + 1))
    return inputs.check_cases(cluster, {"early": case}, 14)


run_test(test_lines, **inputs.TIMING)
