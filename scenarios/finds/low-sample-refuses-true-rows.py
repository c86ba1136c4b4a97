#!/usr/bin/env python3
"""One sample of a site that uses a steady 9 kWh per interval is 100 kWh too low, in a file's last row but one.

The register never jumps, but the 10 true readings before those of the sample are refused.
In the control the sample is one row earlier.
"""

from harness import inputs
from harness.script import IS_CONTROL, run_test

TRUE_WH, BAD_INDEX = 9000, 14 if IS_CONTROL else 15


def get_registers(index):
    return 5_000_000 + TRUE_WH * index - 100_000 * (index == BAD_INDEX), 0


def test_file(cluster):
    case = inputs.make_register_case(range(17), get_registers, is_file=True)
    case.get_true_wh, case.required_indexes = lambda index: TRUE_WH, range(BAD_INDEX - 2)
    return inputs.check_backlogs(cluster, {"elm": [case]})


run_test(test_file, **inputs.TIMING)
