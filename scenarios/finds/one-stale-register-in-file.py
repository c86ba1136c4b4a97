#!/usr/bin/env python3
"""One register of a file falls back to an old value while another rises. In the control the rows are lines."""

from harness import inputs
from harness.inputs import TRUE_WH
from harness.script import IS_CONTROL, run_test


def make_case(stale_indexes):
    def get_registers(index):
        return 5_000_000 + (TRUE_WH + 100) * (2 if index in stale_indexes else index), 2_000_000 + 100 * index

    return inputs.make_register_case(range(17), get_registers, is_file=not IS_CONTROL)


def test_files(cluster):
    return inputs.check_backlogs(cluster, {"middle": [make_case(range(6, 11))], "end": [make_case(range(6, 17))]})


run_test(test_files, **inputs.TIMING)
