#!/usr/bin/env python3
"""The check for a number that extends into the next column misjudges a file.

odd-rows: two true rows have a number as their note, or one row has a decimal comma and no cost, unlike the control.
low-use: a true file has 62 Wh in each row, and then an ignored column. In the control that column precedes wh.
"""

from harness import inputs
from harness.inputs import TRUE_WH, Case
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("odd-rows", "low-use")


def test_odd_rows(cluster):
    indexes, code = range(-86, 10), "E17" if IS_CONTROL else "17"
    note = [(index, f"{TRUE_WH},{code if index in (-50, -40) else ''}") for index in indexes]
    cost = [(index, "1,412" if index == 3 and not IS_CONTROL else "1.412,0.35") for index in indexes]
    cases = {
        "note": Case("interval_start,wh,note", note, required_indexes=range(10)),
        "cost": Case("interval_start,kwh,cost", cost, get_true_wh=lambda index: 1412),
    }
    return inputs.check_cases(cluster, cases, 10)


def test_low_use(cluster):
    indexes, order = range(inputs.BACKLOG_COUNT), -1 if IS_CONTROL else 1

    def make_case(column, get_cell):
        header = "interval_start," + ",".join(["wh", column][::order])
        rows = [(index, ",".join(["62", get_cell(index)][::order]).rstrip(",")) for index in indexes]
        return Case(header, rows, get_true_wh=lambda index: 62, required_indexes=indexes)

    runs = {
        "customer": [make_case("customer", lambda index: "00481516")],
        "voltage": [make_case("voltage", lambda index: "" if index == 5 else f"23{index % 3}.4")],
    }
    return inputs.check_backlogs(cluster, runs)


run_test(test_odd_rows if VARIANT == "odd-rows" else test_low_use, **inputs.TIMING)
