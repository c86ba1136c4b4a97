#!/usr/bin/env python3
"""One bad line without spaces precedes the readings. In the control a space follows each of its commas."""

from harness import inputs
from harness.inputs import TRUE_WH, Case
from harness.script import IS_CONTROL, run_test

INDEXES = range(inputs.BACKLOG_COUNT)
LINES = {"null": "null,null,null,null", "log": "level=warn,error=timeout,port=1,retry=2"}


def make_case(line):
    header = "interval_start,wh,duration_s,outage_s\n" + (line.replace(",", ", ") if IS_CONTROL else line)
    return Case(header, [(index, f"{TRUE_WH},3,0") for index in INDEXES], line_delay=1, required_indexes=INDEXES)


def test_lines(cluster):
    return inputs.check_backlogs(cluster, {name: [make_case(line)] for name, line in LINES.items()})


run_test(test_lines, **inputs.TIMING)
