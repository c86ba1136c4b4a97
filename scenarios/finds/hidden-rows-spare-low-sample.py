#!/usr/bin/env python3
"""A register file ends with one stale sample, from just before a jump. The next file is subtracted from that sample.

elm: a run of high rows ends the file before it. oak: that run is in the same file. ash: all rows are in one file.
fir: the jump is true (a load of 20 kWh per interval starts), so the stale sample is the only fault.
The control has no jump.
"""

from harness import inputs
from harness.script import IS_CONTROL, run_test

STALE_INDEX = 11


def get_spiked_registers(index):
    offset_wh = 500_000 * (6 <= index < 9 and not IS_CONTROL)
    return 5_000_000 + inputs.TRUE_WH * (5 if index == STALE_INDEX else index) + offset_wh, 0


def get_load_wh(index):
    return 20_000 if index >= 8 and not IS_CONTROL else inputs.TRUE_WH


def get_loaded_registers(index):
    return 5_000_000 + sum(map(get_load_wh, range(8 if index == STALE_INDEX else index))), 0


def make_cases(get_registers, *boundaries):
    parts = zip((0, *boundaries), (*boundaries, inputs.BACKLOG_COUNT + 1), strict=True)
    return [inputs.make_register_case(range(*part), get_registers, is_file=True) for part in parts]


def test_files(cluster):
    runs = {
        "elm": make_cases(get_spiked_registers, 9, 12),
        "oak": make_cases(get_spiked_registers, 12),
        "ash": make_cases(get_spiked_registers),
        "fir": make_cases(get_loaded_registers, 12),
    }
    runs["fir"][-1].get_true_wh = get_load_wh
    return inputs.check_backlogs(cluster, runs)


run_test(test_files, **inputs.TIMING)
