#!/usr/bin/env python3
"""An idle export register stops all readings, or lets wrong ones pass. The control omits each trigger."""

import functools

from harness import inputs
from harness.inputs import TRUE_WH, Case
from harness.script import IS_CONTROL, run_test

INDEXES = range(15)


def list_replaced_rows():
    """The physical meter is replaced at 3. The trigger is a missing sample at 7."""
    rows = [(index, f"{5_000_000 + 512 * index},{700_000 + 100 * index},3,0") for index in INDEXES[:3]]
    return rows + [(index, f"{TRUE_WH * index},0,3,0") for index in INDEXES[3:] if IS_CONTROL or index != 7]


def get_invalid_export_wh(index):
    """Export begins after 4. The trigger is an invalid value from 4 to 8."""
    return 0xFFFFFFFF if 4 <= index <= 8 and not IS_CONTROL else 700_000 + 900 * max(0, index - 4)


def get_idle_export_wh(index):
    """The trigger is a failed read in the first sample."""
    return 700_000 if index > 0 or IS_CONTROL else 0


def list_rows(get_export_wh):
    return [(index, f"{5_000_000 + TRUE_WH * index},{get_export_wh(index)},3,0") for index in INDEXES]


def test_registers(cluster):
    make_case = functools.partial(Case, None, flags="--register", line_delay=0)
    cases = {
        "replaced": make_case(list_replaced_rows(), required_indexes=range(8, 14)),
        "invalid": make_case(list_rows(get_invalid_export_wh), get_true_wh=lambda index: TRUE_WH - 900 * (index >= 4)),
        "idle": make_case(list_rows(get_idle_export_wh), required_indexes=range(3, 14)),
    }
    return inputs.check_cases(cluster, cases, 14)


run_test(test_registers, **inputs.TIMING)
