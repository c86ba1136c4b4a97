#!/usr/bin/env python3
"""A meter takes a log message for a header, or a header with a number for a log message.

In the control, the message has no unit and the header has no number.
"""

from harness import inputs
from harness.inputs import TRUE_WH, Case
from harness.script import IS_CONTROL, run_test

MESSAGE = f"warning: slow read, got 412{'' if IS_CONTROL else ' Wh'}, retrying"
ENERGY_COLUMN = "energy (kWh)" if IS_CONTROL else "energy (0.01 kWh)"


def test_lines(cluster):
    message = [(index, f"{TRUE_WH},3,0" + (f"\n{MESSAGE}" if index == 0 else "")) for index in range(10)]
    scale = [(index, "41,3,0") for index in range(-1, 10)]
    cases = {
        "message": Case(None, message, line_delay=1, required_indexes=range(10)),
        "scale": Case(
            f"interval_start,{ENERGY_COLUMN},duration_s,outage_s", scale, line_delay=1, get_true_wh=lambda index: 410
        ),
    }
    return inputs.check_cases(cluster, cases, 10)


run_test(test_lines, **inputs.TIMING)
