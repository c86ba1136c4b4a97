#!/usr/bin/env python3
"""A load of 20 kWh per interval stops, and three register rows are 5 kWh too low. The second file then grows.

elm: three files. oak: the same rows in one file. The control has no low rows.
"""

from harness import inputs
from harness.script import IS_CONTROL, run_test


def get_load_wh(index):
    return 20_000 if index < 2 else inputs.TRUE_WH


def get_registers(index):
    return 5_000_000 + sum(map(get_load_wh, range(index))) - 5000 * (4 <= index < 7 and not IS_CONTROL), 0


def make_cases(*parts):
    cases = [inputs.make_register_case(range(*part), get_registers, is_file=True) for part in parts]
    cases[-1].get_true_wh = get_load_wh
    return cases


def test_files(cluster):
    return inputs.check_backlogs(cluster, {"elm": make_cases((0, 2), (2, 6), (2, 17)), "oak": make_cases((0, 17))})


run_test(test_files, **inputs.TIMING)
