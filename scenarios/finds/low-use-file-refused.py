#!/usr/bin/env python3
"""A true file of a home that uses 62 Wh per interval is refused, because an ignored column follows wh.

In the control that column precedes wh.
"""

from harness import inputs
from harness.inputs import Case
from harness.script import IS_CONTROL, run_test

INDEXES = range(inputs.BACKLOG_COUNT)


def make_case(column, get_cell):
    order = -1 if IS_CONTROL else 1
    header = "interval_start," + ",".join(["wh", column][::order])
    rows = [(index, ",".join(["62", get_cell(index)][::order]).rstrip(",")) for index in INDEXES]
    return Case(header, rows, get_true_wh=lambda index: 62, required_indexes=INDEXES)


def test_files(cluster):
    runs = {
        "customer": [make_case("customer", lambda index: "00481516")],
        "voltage": [make_case("voltage", lambda index: "" if index == 5 else f"23{index % 3}.4")],
    }
    return inputs.check_backlogs(cluster, runs)


run_test(test_files, **inputs.TIMING)
