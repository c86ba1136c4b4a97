#!/usr/bin/env python3
"""A register file ends in an old sample, and the next file continues. In the control all rows are in one file."""

from harness import inputs
from harness.inputs import TRUE_WH
from harness.script import IS_CONTROL, run_test


def list_runs(stale_indexes, split_index):
    def get_registers(index):
        return 5_000_000 + TRUE_WH * (2 if index in stale_indexes else index), 7

    parts = [range(17)] if IS_CONTROL else [range(split_index), range(split_index, 17)]
    return [inputs.make_register_case(part, get_registers, is_file=True) for part in parts]


def test_files(cluster):
    return inputs.check_backlogs(cluster, {"run": list_runs(range(6, 13), 9), "lastrow": list_runs([6], 7)})


run_test(test_files, **inputs.TIMING)
