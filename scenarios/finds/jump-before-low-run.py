#!/usr/bin/env python3
"""Two register files with replacements, spikes and bad runs at their boundary."""

from harness import inputs
from harness.script import run_test


def make_cases(get_offset, first_end, second_start):
    def get_registers(index):
        return 5_000_000 + inputs.TRUE_WH * index + get_offset(index), 0

    parts = range(first_end), range(second_start, inputs.BACKLOG_COUNT + 1)
    return [inputs.make_register_case(indexes, get_registers, is_file=True) for indexes in parts]


def test_files(cluster):
    runs = {
        "replaced": make_cases(lambda index: -4_990_000 * (index >= 6), 6, 5),
        "lastrow": make_cases(lambda index: -4_990_000 * (index >= 5), 6, 5),
        "spike": make_cases(lambda index: 900_000 * (index == 5), 6, 5),
        "lowrun": make_cases(lambda index: -(4_000_000 + 300 * index) * (5 <= index < 9), 6, 5),
        "upthenlow": make_cases(
            lambda index: 900_000 * (index >= 3) - (500_000 + 300 * index) * (6 <= index < 11), 4, 4
        ),
        "spikeend": make_cases(lambda index: 900_000 * (index == 5), 6, 6),
    }
    return inputs.check_backlogs(cluster, runs)


run_test(test_files, **inputs.TIMING)
