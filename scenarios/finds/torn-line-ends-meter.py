#!/usr/bin/env python3
"""The source of a meter's lines is killed within a line, restarts, and prints the documented header again.

In "zeros", a power failure has left NUL bytes in the log that the meter follows. The control omits the header.
"""

from harness import inputs
from harness.inputs import TRUE_WH, Case
from harness.script import IS_CONTROL, get_variant, run_test

HEADER = "interval_start,wh,duration_s,outage_s"
VARIANT = get_variant("torn", "zeros")


def test_lines(cluster):
    fragment = "2027-01-08T10:15:00Z,41" if VARIANT == "torn" else "\0" * 31
    suffix = f"\n{fragment}{'' if IS_CONTROL else HEADER}"
    rows = [(index, f"{TRUE_WH},3,0" + (suffix if index == 2 else "")) for index in range(10)]
    case = Case(HEADER, rows, line_delay=1, required_indexes=range(3, 10))
    has_bug, summary = inputs.check_cases(cluster, {"elm": case}, 10)
    return has_bug, f"{summary}; the meter's exit status is {cluster.processes['elm-1'].poll()}"


run_test(test_lines, **inputs.TIMING)
