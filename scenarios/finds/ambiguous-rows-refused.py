#!/usr/bin/env python3
"""A true readings file equals a misleading one, and is refused.

gaps has a row between gaps of 2 and 4 intervals, or of 2 and 3 in the control.
ramp has a load above 15 kWh that falls once, or twice in the control.
"""

from harness import inputs
from harness.inputs import TRUE_WH, Case
from harness.script import IS_CONTROL, run_test

INDEXES = range(-86, 10)


def get_ramp_wh(index):
    return 2000 if index < -4 else 20_000 + 1500 * (index + 4) - 2000 * (index in ((4, 8) if IS_CONTROL else (8,)))


def test_files(cluster):
    empty_indexes = (2, 4, 5) if IS_CONTROL else (2, 4, 5, 6)
    gaps = [(index, "" if index in empty_indexes else TRUE_WH) for index in INDEXES]
    ramp = [(index, get_ramp_wh(index)) for index in INDEXES]
    cases = {
        "gaps": Case("interval_start,wh", gaps, required_indexes=[index for index, wh in gaps if wh and index >= 0]),
        "ramp": Case("interval_start,wh", ramp, get_true_wh=get_ramp_wh, required_indexes=range(10)),
    }
    return inputs.check_cases(cluster, cases, 10)


run_test(test_files, **inputs.TIMING)
