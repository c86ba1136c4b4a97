#!/usr/bin/env python3
"""The check for a number that extends into the next column misjudges two files.

In note, two true rows have a number as their note. In cost, one row has a decimal comma and no cost.
The control has neither.
"""

from harness import inputs
from harness.inputs import TRUE_WH, Case
from harness.script import IS_CONTROL, run_test

INDEXES = range(-86, 10)


def test_files(cluster):
    code = "E17" if IS_CONTROL else "17"
    note = [(index, f"{TRUE_WH},{code if index in (-50, -40) else ''}") for index in INDEXES]
    cost = [(index, "1,412" if index == 3 and not IS_CONTROL else "1.412,0.35") for index in INDEXES]
    cases = {
        "note": Case("interval_start,wh,note", note, required_indexes=range(10)),
        "cost": Case("interval_start,kwh,cost", cost, get_true_wh=lambda index: 1412),
    }
    return inputs.check_cases(cluster, cases, 10)


run_test(test_files, **inputs.TIMING)
