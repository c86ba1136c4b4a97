#!/usr/bin/env python3
"""One irregular row defeats a check of a readings file. The control has no such row."""

from harness import inputs
from harness.inputs import TRUE_WH, Case
from harness.script import IS_CONTROL, run_test

HEADER, FLAGS = "interval_start,wh", "--time-zone Europe/Amsterdam"


def test_files(cluster):
    hourly = [(index, TRUE_WH) for index in range(-30, -16)]
    hourly += [(index, 4 * TRUE_WH) for index in range(-16, 5, 4) if IS_CONTROL or index != -4]
    spring = [(f"2026-03-29 02:{minute:02}", "") for minute in (0, 15, 30, 45) if not IS_CONTROL]
    spring += [(index, TRUE_WH) for index in range(-87, 5)]
    cases = {
        "hourly": Case(HEADER, hourly, FLAGS),
        "spring": Case(HEADER, spring, FLAGS, required_indexes=range(5)),
    }
    return inputs.check_cases(cluster, cases, 5)


run_test(test_files, **inputs.TIMING)
