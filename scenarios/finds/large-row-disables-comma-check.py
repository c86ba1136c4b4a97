#!/usr/bin/env python3
"""Readings of 1,412 Wh have an unquoted separator, and one is 10,412. In the control that one is 9,412."""

from harness import inputs
from harness.inputs import Case
from harness.script import IS_CONTROL, run_test


def test_file(cluster):
    rows = [(-2, "412"), (-1, "9,412" if IS_CONTROL else "10,412")]
    rows += [(index, "1,412") for index in range(inputs.BACKLOG_COUNT)]
    case = Case("interval_start,wh,cost", rows, get_true_wh=lambda index: 1412)
    return inputs.check_backlogs(cluster, {"comma": [case]})


run_test(test_file, **inputs.TIMING)
