#!/usr/bin/env python3
"""A register is 100 kWh too high from the middle of one file to the middle of the next. The control has no offset."""

from harness import inputs
from harness.script import IS_CONTROL, run_test


def get_registers(index):
    offset_wh = 100_000 if index in range(4, 12) and not IS_CONTROL else 0
    return 5_000_000 + inputs.TRUE_WH * index + offset_wh, 0


def test_files(cluster):
    cases = [inputs.make_register_case(part, get_registers, is_file=True) for part in (range(8), range(8, 17))]
    cases[-1].required_indexes = (0, 1, 2, 14, 15)
    return inputs.check_backlogs(cluster, {"elm": cases})


run_test(test_files, **inputs.TIMING)
