#!/usr/bin/env python3
"""A true file has kWh and a cost of 75 per kWh, as a spreadsheet saves them. In the control the price is 7.5."""

from harness import inputs
from harness.inputs import Case
from harness.script import IS_CONTROL, run_test


def test_file(cluster):
    price, indexes = 7.5 if IS_CONTROL else 75, range(inputs.BACKLOG_COUNT)
    rows = [(index, f"{kwh:g},{kwh * price:g}") for index, kwh in enumerate([2, 1.9, 2] + [0.5] * len(indexes), -3)]
    case = Case("interval_start,kwh,cost", rows, get_true_wh=lambda index: 500, required_indexes=indexes)
    return inputs.check_backlogs(cluster, {"cost": [case]})


run_test(test_file, **inputs.TIMING)
