#!/usr/bin/env python3
"""A register file falls back to an earlier sample, and repeats it.

long-run: until its end, or for 100 rows. In the control the run has 90 rows, and true rows follow it.
one-register: while another register rises. In the control the rows are lines.
two-files: at its end, and the next file continues. In the control all rows are in one file.
"""

from harness import inputs
from harness.inputs import TRUE_WH, Case
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("long-run", "one-register", "two-files")


def get_import_wh(index, stale_indexes, increase_wh=TRUE_WH):
    return 5_000_000 + increase_wh * (stale_indexes[0] - 4 if index in stale_indexes else index)


def test_long_run(cluster):
    def make_case(stale_indexes, end):
        rows = [(index, get_import_wh(index, stale_indexes)) for index in range(-130, end)]
        return Case("read_at,import_wh", rows, "--register")

    cases = {"end": make_case(range(-3, 5), 5), "long": make_case(range(-95, 5), 20)}
    return inputs.check_cases(cluster, {"control": make_case(range(-85, 5), 20)} if IS_CONTROL else cases, 4)


def test_one_register(cluster):
    def make_case(stale_indexes):
        return inputs.make_register_case(
            range(17),
            lambda index: (get_import_wh(index, stale_indexes, TRUE_WH + 100), 2_000_000 + 100 * index),
            is_file=not IS_CONTROL,
        )

    return inputs.check_backlogs(cluster, {"middle": [make_case(range(6, 11))], "end": [make_case(range(6, 17))]})


def test_two_files(cluster):
    def list_runs(stale_indexes, split_index):
        parts = [range(17)] if IS_CONTROL else [range(split_index), range(split_index, 17)]
        return [
            inputs.make_register_case(part, lambda index: (get_import_wh(index, stale_indexes), 7), is_file=True)
            for part in parts
        ]

    return inputs.check_backlogs(cluster, {"run": list_runs(range(6, 13), 9), "lastrow": list_runs([6], 7)})


TESTS = {"long-run": test_long_run, "one-register": test_one_register, "two-files": test_two_files}
run_test(TESTS[VARIANT], **inputs.TIMING)
